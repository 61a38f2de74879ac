# An overloaded shard looked prompt, and was sent everything

**Found by** a review of release 0.4's design, and an independent check at its limits. It cost time, and gave no wrong answer.

**How it showed.** With callers that keep to no window, a shard's backlog grew until its attempts ran out of time. They held keys in other stores meanwhile, and admission turned nobody away.

**Cause.** An answer clears all older attempts from a shard's window, and two kinds came at once however long the backlog was.

1. New branches ran as they arrived, ahead of the backlog, for up to half of the shard's thread.
2. A shard whose log was behind sent each branch back as blocked, and had only the next attempt wait.

**Fix.** No new branch runs while others wait for the thread. A branch that is sent back frees only its own place. [The design](../credit-for-what-is-outstanding.md#a-shards-window-was-blind) has the measurements.

**Tests.** The simulator's `floods::a_shard_that_many_partitions_overload_is_sent_only_what_it_can_answer_in_time` and `feed_room::a_shard_whose_log_is_behind_is_not_sent_everything_that_comes`. The planted `new-branches-pass-a-backlog` and `bounce-counts-as-an-answer` undo the two parts.

**Cost.** At an overloaded shard every branch goes through the queue, which costs its thread a little more than running it at once.
