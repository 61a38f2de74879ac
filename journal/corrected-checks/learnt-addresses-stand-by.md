# The tests of learnt addresses first remove a given one

**What changed.** In `tests/test_client_moves.py`, `tests/test_client_firewall.py` and `testing/defects/python-stays-with-the-old-cluster.py`, the client is given a second address, which is a removed coordinator's.

**Why.** They demanded that a client whose only given coordinator is down goes on through learnt ones. [That is how it sold in an old cluster](../bugs/python-stays-with-the-old-cluster.md): one test even expected that sale.
Learnt addresses now get calls only after a removal, so without one these tests would fail or never reach them.

**Is it as strict?** Every assertion, limit and timing is the same. They no longer demand a failover without a removal. `sdk/conformance/test_moves.py` forbids that, and a new test in `test_client_firewall.py` has the removal of a silent coordinator.

**Review.** An independent check accepted it: the old tests demanded a failover that was never promised. But `test_client_moves.py` and the script remove nobody. They give an address that was never listed, so they also show that one stale or misspelt address turned the fix off, as it then was.
