# A client sells in an old cluster through addresses that it has learnt

**What you would see.** A client can sell in an old cluster that is left running after a restore, if one of its given addresses was removed from that cluster, or was never in it.

**What to do.** Stop the old cluster's coordinators before the restored one sells.

**Open.** It is what remains of [python-stays-with-the-old-cluster](python-stays-with-the-old-cluster.md), and was found by reading that fix.

**How it shows.** The cluster does not list one of a client's given addresses. The others fall silent as they pass to a restored cluster. The client sells through the old cluster's remaining coordinators, so the restored one can sell that seat again.

**Cause.** An address that is not listed counts as a removed coordinator, and the learnt ones take its place.

**No rule in the client can do both.** If the silent coordinator has merely died, the client must go on through the removed one's successors. It gets the same bytes in both cases until the address answers again.
Only the old cluster could refuse, and a restore has no contact with it.

**Nor can a restore make it refuse.** The archive has the old coordinators' addresses, so these were weighed. None was built, and the argument has had no review.

| idea | why it fails |
|---|---|
| `restore` retires an old cluster that answers | A drill, or a restore to copy deleted keys back, is the same command on the same archive, and would stop the cluster that sells. It also has no token of the old one, so anybody who could read an archive could do that. |
| `restore` refuses while the old one answers | [The manual](../../docs/backup.md#after-a-mass-deletion) has it run meanwhile. With a flag to go on, every such restore would carry the flag, and the old cluster would still run afterwards. |
| The restored cluster sells nothing while an old coordinator answers | It must take the lines of `undone.jsonl` before anyone moves. A network that keeps it from the old cluster, and not the client, also defeats it. |
| The cluster lists its removed coordinators, and a client counts only those as removed | It covers an address that was never listed, and not one that was removed. A client that knows a removed coordinator by another name would then stop for good. |

**Expected to fail:** `test_nothing_is_sold_in_the_old_cluster_while_the_given_address_moves` in `tests/test_client_moves.py`, with the Python client and mock coordinators.
