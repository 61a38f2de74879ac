# Writes wait for a long copy, or for merges that are far behind

**What you would see.** A group whose majority depends on a long copy refuses new transactions after 768 MiB of log. A shard whose merges are far behind takes writes in bursts, after each step of a merge, and aborts the rest as `busy`. Outcomes wait only if a decision group's merges stop altogether.

**What to do.** Bring the third replica back. Use quicker disks, or more shards.

**This is partly open.** What remains is back-pressure on new transactions. It costs time, and has given no wrong answer.

**How it showed.**

- Once a table had 288 layers, writes waited until a whole merge had ended, which can take minutes. If the table was a decision group's, its log stopped too, so transactions that had begun got no outcome and kept their keys.
- While a group's majority depends on a replica that is copying a table, it refuses new transactions as `busy` after 768 MiB of log. What was begun is finished.

**Cause.** Each is a bound on memory. A merge removes no layer before its last step. And the log cannot be cut until a majority has a table that covers it, and is held in memory until then.

**Fix.**

- From 288 layers, each step of a merge lets one more flush in, up to 576 layers. Narrow merges of those new layers no longer go before a merge that is under way, or they would take every step.
- At 288 layers a decision group's leader hands over if another replica has fewer than that, and from 432 it sheds new commits. Its replicas go on flushing up to 576. So outcomes are logged, and keys are released. A shard never needed its log for either.

**Tests.** In `testing/sim/tests/scripted/room.rs`, `each_step_of_a_long_merge_lets_more_writes_in` and `outcomes_and_keys_do_not_wait_for_the_merges_of_a_decision_group`. Both fail without the fix.
For copies, `hollow::when_a_copy_outlasts_the_log_new_work_is_refused_and_nothing_is_left_in_doubt` passed already.

**Cost.** A table whose merges cannot keep up may have twice as many layers as before, which slows its lookups.

**What remains.**

- A shard's writes wait for a step, which writes up to 256 MiB, and for a few steps if a follower that has fallen behind is needed. With a step every two seconds, some write waited for over five in 3 runs of 24.
  Before, that happened in the one run that was made. Writes cannot be taken faster than merges can go, and to spread them evenly would need the leader to pace itself by its followers' merges.
- A decision group's log still stops if a majority of it reaches 576 layers, as it would if their disks had stalled.
- The bound on the log during a copy stays. Both the leader and the replica that is copying hold those entries in memory, and a start reads the whole log into memory. To lift it, Raft, elections and recovery would all have to
  read entries back from files, and the disk would then set the same bound a little later. That was judged too large a risk to the log, and was not built.

**Tried.** Counting a merge's inputs only for the share that it had yet to pass. A merge of a few large layers then frees a layer only every dozen steps, and writes still waited for five seconds.

**Expected to fail,** in the simulator: `hollow::a_majority_goes_on_selling_however_long_one_of_it_copies`, `room::writes_slow_down_but_do_not_stop_while_merges_are_slow`,
`room::writes_do_not_stop_while_merges_take_a_step_every_two_seconds` and `open::slowness::outcomes_never_wait_for_the_merges_of_a_decision_group`.

**Who tried to break it.** An independent check read the rule of one flush for each step, and found no fault. It did not try slow merges on real processes.
