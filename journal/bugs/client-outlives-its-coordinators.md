# A Rust client was left with only removed coordinators

**This is fixed.** It cost availability, and gave no wrong answer.

**How it showed.** `every_coordinator_is_replaced_under_a_running_client` once failed: a lightly used client's read timed out, with a connection refused. The test had passed on nearly the same code twice.

**Cause, by reading.** The client fetched the layout only when a coordinator named a leader that it did not expect. If leadership passed among the old members until the last of them left, a client that was idle at that moment never heard of the new ones.
An independent check then found a second cause: the pause after a fetch renewed itself for ever, so a client fetched only once in its life.

**Fix.** The pause ends. The client also fetches the layout whenever it loses a coordinator, from one that it still trusts, until that succeeds. That test is unchanged, and does not force that order of leaders. A unit test of `LayoutWatch` forces both causes.
