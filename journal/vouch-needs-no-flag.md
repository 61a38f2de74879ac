# A vouch that lost commits needed no flag

**How it showed.** An independent check noted that `vouch --name` let a halted or emptied replica go on, and only then printed what that had cost. The same words release a replica that has only rebooted, which loses nothing.

**Fix** (`crates/cli/src/vouch.rs`). The command surveys the cluster first, and needs `--accept-loss` whenever it can see a loss, or the risk of one. It says which, and `status` prints the flag.

| it refuses | since |
|---|---|
| A halted leader, or one that a shard contradicts | Another group has commits that it lacks. |
| One of two histories | The other is given up. |
| A replica that has heard of a commit which nobody has | That commit is given up. |
| A replica that has lost data, while another does not answer | That one may have the last copy. |
| The same, while no replica has all that is known to be committed | Something is lost for certain. |

For a replica that has only rebooted it uses the order that the replica itself checks again, so a loss that comes to light meanwhile is not accepted.

A sibling: a vouch for a decision group's lost replica also switched off its roll call, so it went on to deny commits that the shards had. It now halts if a shard knows better, and that takes the flag.

**What needs no flag.** Two cases, in which nobody knows of any commit that would be lost: a replica that has only rebooted, and a lost one while every member answers and one of them has all that is known.
A commit can still be lost there, if the disk was restored after all, or if only the lost disks had it. The command says so. Operators' scripts call it in just those cases.

**Tests.** `a_vouch_that_would_leave_the_last_copy_behind_needs_its_own_flag` and `a_shard_whose_disks_have_all_gone_back_halts_until_an_operator_vouches`, on real processes. `losses::a_shard_halts_when_a_decision_group_has_forgotten_its_commits` has the sibling.

**Cost.** A script that vouches for a halted leader needs the flag. The command waits up to 2 s for nodes that do not answer. The HTTP route is as before.

**Who tried to break it.** No independent check has yet.
