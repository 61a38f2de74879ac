# A rebooted replica waited for another's whole copy

**How it showed.** A replica that rebooted while another of its group was being rebuilt took no part until that copy had ended. The simulator's `storm` seed 213645738825 showed it on `714682b`.

**Cause.** A rebooted replica needs verified answers, and one that had lost its disk gave none until it was whole. Yet it has its floor long before that, and has logged all that it has acknowledged since.

**Fix.** Its answer is verified once it is *informed*: verified answers from a majority have given it its floor. It passes on that floor, or the end of its log if that is further.
A floor that it has only from rebooted replicas does not count, or they would vouch for themselves through it, until a leader has brought it there. So [one lost disk beside reboots](../one-lost-and-one-rebooted.md) waits as before.

An operator's word makes a replica informed too. So [two old disks beside a current one](../old-disks.md#what-it-costs) need one `vouch`, where they needed two.

**Tests.** `known_issues::a_replica_that_reboots_beside_one_that_is_being_rebuilt_does_not_wait_for_the_copy`, `forks::a_replica_that_reboots_as_another_loses_its_disk_does_not_wait_for_the_copy`,
`forks::two_old_disks_beside_a_current_one_need_one_word`, and the model.

**Cost.** None.

**Who tried to break it.** An independent check found one wait that remains, and rightly. If a leader of three loses power with an entry that only the replica being rebuilt has synced,
the group waits for the copy: the leader's disk could be an old one, and the entry committed.
