# An added store's commit is called aborted

**Open.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it shows.** Every first node goes back to a disk from before a `store add`, while the added store's nodes are silent. `resolve` then calls that store's commits aborted.

**Cause.** Only that store's nodes know of it. While they are silent, the rest see just what they would after a power cut in a cluster whose spares stay down, or that never had any.
So a rebooted decision group [listens](slow-start-skips-the-listening.md) for 1.5 s before it answers for earlier ids, and stops whenever one of them is heard. An id that was asked about in between has been aborted.
On a secure cluster, a node of a later host is believed only with a [ticket](../a-layout-in-the-catalog.md#nodes-that-the-coordinators-have-forgotten). One that has lost its tickets cannot be told from a stranger, and counts as silent.

**Towards a fix.** Waiting for such nodes would stop for good a cluster that has none. No other way has been tried.

**Expected to fail:** `reshaping::an_added_stores_sale_survives_though_only_its_silent_nodes_know_of_it`.
