# A follower that had been paused trusted an old farewell

**Found by** an independent check of suspected losses.

**How it showed.** A follower logged its leader's [farewell](../a-leaders-farewell.md), and was paused. The successor sold a seat through a decision group that then failed, and both other replicas went back to old disks.
The follower woke, won the successor's term a second time, did without that group, and sold the seat again.

**Cause.** A farewell counted for one second after the replica had last followed its leader. A replica that wakes still believes in that leader, and so renewed the second.

**Fix** (`crates/participant/src/following.rs`). A farewell counts only if no peer has started again since it was logged. A peer cannot give one term twice without that, short of a snapshot of its memory.
Also, for a second after a stall of over a second, following a leader renews nothing.

We first meant only to go by the arrival of the leader's last message. But that may have lain in the socket throughout the pause, and a suspended machine's clock may miss the pause altogether.

**Cost.** A successor that has just been stalled, or whose peer restarts during the handover, needs every decision group that is not parked, as after a crash.

**Tests.** `woken::a_follower_that_was_paused_with_a_farewell_does_not_rely_on_it`, with a clock that counts the pause and one that does not, and the planted `farewell-outlasts-new-lives`. A unit test covers the stall.
The script still has the follower win that term again. The shard then waits for the group.
