# A leader that woke alone lifted its group's closing

**Found by** an independent check of takeovers and timers.

**How it showed.** A decision group lost two members while its leader was paused, and the shards parked it. The leader woke. A shard whose own leader was restarted just then sold nothing until the group was back.

**Cause.** Any replica that believed that it led asked the catalog to reopen its group. The group was then closed again under a new name, for which no shard's log was parked.

**Fix** (`crates/coordinator/src/decision/leader/reopening.rs`). Each request waits for a round in which a majority confirms the leader.

**Cost.** A group that returns is reopened one round trip later. No message changes.

**What is left.** A group that really has a majority for a moment is reopened, and is closed under a new name if it fails again. That begins the window of [group-and-leader-fail-together](group-and-leader-fail-together.md) anew.
So does a request that was confirmed, and then held up for seconds.

**Test.** `woken::a_decision_leader_that_wakes_alone_lifts_no_closing`, with the planted `reopens-unconfirmed`. The script still wakes the leader, and now counts one closing.
