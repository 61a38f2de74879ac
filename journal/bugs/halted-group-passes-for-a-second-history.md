# A halt passed for a second history

**Found by.** An independent check of vouches and restored disks, on release 0.4.

**How it showed.** After a mistaken restore a group halted, and its newer disks were put back as `status` said. It then stopped with "two histories", though it had served nobody, and only `vouch --accept-loss` went on.

**Cause.** One member's process had been down since before the backup, on a machine that did not reboot. It started as *in use*, and so noted the halted leader's entries as served.

**Fix.** From the first term whose leader has never said that the group is in use, a follower notes no entry as served, until some leader says so or enough members do. Entries of earlier terms count as before.

**A wrong guess.** That alone mended the coordinators, and left a shard waiting for an entry that nobody had. A replica that is not in use writes its outline when the log is quiet, since no mark moves then. This follower did not, so after the reboot it no longer knew that the halted leader's entry was replicated, and saw no fork. It now writes the outline in such terms too.

**Not chosen.** Suspending the follower's use would also change what it tells the others, and so when an ordinary new leader may serve.

**Test.** `forks::a_halt_is_no_second_history_though_one_member_has_not_rebooted`, with the plant `halt-counts-as-served`.

The fix left two gaps: [a restart](restart-forgets-a-halt.md), and [a leader's earlier word](halted-leaders-earlier-word.md).
