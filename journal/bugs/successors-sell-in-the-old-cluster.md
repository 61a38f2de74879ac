# A client sells in an old cluster through addresses that it has learnt

**What you would see.** A client can sell in an old cluster that is left running after a restore, if one of its given addresses was removed from that cluster, or was never in it.

**What to do.** Stop the old cluster's coordinators before the restored one sells.

**Open.** It is what remains of [python-stays-with-the-old-cluster](python-stays-with-the-old-cluster.md), and was found by reading that fix.

**How it shows.** The cluster does not list one of a client's given addresses. The others fall silent as they pass to a restored cluster. The client sells through the old cluster's remaining coordinators, so the restored one can sell that seat again.

**Cause.** An address that is not listed counts as a removed coordinator, and the learnt ones take its place.

**No rule in the client can do both.** If the silent coordinator has merely died, the client must go on through the removed one's successors. It gets the same bytes in both cases until the address answers again.
Only the old cluster could refuse, and a restore has no contact with it.

**Expected to fail:** `test_nothing_is_sold_in_the_old_cluster_while_the_given_address_moves` in `tests/test_client_moves.py`, with the Python client and mock coordinators.
