# An added store's commit is called aborted

**What you would see.** If all the first nodes go back to disks from before a `store add`, that store's commits are called aborted while its nodes are silent.

**What to do.** Start the coordinators only once that store's nodes have logged `started`.

**Open.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it shows.** Every first node goes back to a disk from before a `store add`, while the added store's nodes are silent. `resolve` then calls that store's commits aborted.

**Cause.** Only that store's nodes know of it. While they are silent, the rest see just what they would after a power cut in a cluster whose spares stay down, or that never had any.
So a rebooted decision group [listens](slow-start-skips-the-listening.md) for 1.5 s before it answers for earlier ids, and stops whenever one of them is heard. An id that was asked about in between has been aborted.
On a secure cluster, a node of a later host is believed only with a [ticket](../a-layout-in-the-catalog.md#nodes-that-the-coordinators-have-forgotten). One that has lost its tickets cannot be told from a stranger, and counts as silent.

**Tried in [a model](../../testing/models/restored.py).** Answering only once the shard has logged the commit saves every other store's sale, but not this one.

**Why no rule in the nodes is enough.** Assume that every node that answers is from before the `store add`, that no other is heard, and that `resolve` names only an id.
Take a second history, with a power cut at the time of the backup, and a client whose request under that id never arrived. The nodes' disks, clocks and messages are the same in both.
In the second, the id is promised an outcome within five seconds, and that can only be "aborted".

[Tallies](../tallies.md) change nothing in that, since the first stores go back too.

**Without the last assumption,** a client could send the latest layout that it has seen. In `testing/models/remainders.py` that exposes the old disks only if the client has not restarted, and one that has is just the one that calls `resolve`. It is not built.

**Expected to fail:** `reshaping::an_added_stores_sale_survives_though_only_its_silent_nodes_know_of_it`.

**An independent review**, by argument alone, found that the argument stands. Tallies do not help, since every shard that answers has gone back too. Only the client can bring later evidence, as above.

**A node that is still reading its log counts as silent,** if the coordinators know it as a spare. An independent check of starts showed that on real processes, with reads delayed by 8 s, after `store add` and after a split.
Such a node is connected, and its hello names the later layout. But `serve`, in `crates/server/src/network/mod.rs`, heeds that only from a node that it refuses. To heed a known spare's hello too should narrow this, and has not been tried.

[The 1.5 s now count from a coordinator's start](../listening-while-the-logs-are-read.md). The same check showed what that costs: with 3 s of reading, added hosts that started at 3.7 s came too late, where they had been in time. It also saves two cases that used to abort.
