# Shards ignored a decision group that was resumed in an earlier term

It is what remained of [a bug that an independent check found](restored-group-forgets-a-fence.md).

**How it showed.** A decision group was resumed from snapshots of its memory, which lacked some elections and no commit. It then committed nothing until its leader was restarted.

**Cause.** Shards ignore a term below the latest that they have heard of. They named that term only in a roll call, and a resumed leader holds none.

**Fix.** A shard answers such a branch with the term. If a majority still confirms the leader after that, the group moves beyond it, and the next leader's roll call shows whether commits are missing too.
As in a roll call, a replica believes each shard only once, so a liar cannot go on deposing leaders. The confirmation keeps a leader that has merely been deposed from using that up. It needs cluster version 16.

**Cost.** A store that lies can cause one election for each replica at a time of its choosing, and not only in a roll call.

**Test.** `open::old_disks::a_decision_group_that_is_resumed_in_an_earlier_term_commits_again` was an expected failure, and is otherwise unchanged.
