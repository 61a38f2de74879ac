# Hand-backs, after the farewell

`reach::keeps_its_shard` demanded only that the shard sells after a decision group has broken up. Since [the farewell](../a-leaders-farewell.md) it does so even if it is wrongly handed back, and two planted bugs were missed.
It now also demands that the shard is not handed back. Nothing was removed, and both are caught again.

`Sent::fence` did not see the fences of a node that had been given a second shard, whose messages are wrapped. It now does, so filters hold back more.

**Review.** An independent check read both changes. The first only adds an assertion, with the same six timings. The second only widens what the scripts hold back. Neither is looser.
