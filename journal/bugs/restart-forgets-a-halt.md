# A member that restarted counted a halt as served

**Fixed.** **Found** by an independent check of [the fix for a halt that passed for a second history](halted-group-passes-for-a-second-history.md). Release 0.4 has the wider bug.

**How it showed.** After a mistaken restore a group halted. The operator stopped its nodes, put the newer disks back, and rebooted those hosts, as the manual says. The group then stopped with two histories, though it had served nobody.

**Cause.** The member that kept its disk restarted without a reboot. Its log said that the group was in use, and only its memory had known that the halted leader was not. So it noted that leader's entries as served when it read them again.

**Fix.** A frame says that the group is in use only if the present term is. Such a member then starts as it would after a reboot, until a leader or enough members say otherwise.

**Not chosen.** Logging the term needs another format. Counting nothing as served at a start could make a history that has served give way in silence.

**Cost.** If a follower restarts while its leader has yet to serve, it does not count towards sparing the next leader its wait for every shard.

**Tests.** `forks::nor_if_that_member_only_restarts_when_the_newer_disks_are_back`, the planted `restart-forgets-a-halt`, and [a script](../../testing/defects/restarted-member-counts-a-halt-as-served.py).
