# A vouch can lose commits without a flag

Open in part. The command now needs a flag for every loss that it can see, but [not for all](#still-open), and the HTTP route needs none.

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

**Tests.** `a_vouch_that_would_leave_the_last_copy_behind_needs_its_own_flag` and `a_shard_whose_disks_have_all_gone_back_halts_until_an_operator_vouches`, on real processes. `losses::a_shard_halts_when_a_decision_group_has_forgotten_its_commits` has the sibling.

**Cost.** A script that vouches for a halted leader needs the flag. The command waits up to 2 s for nodes that do not answer. The HTTP route is as before.

**Who tried to break it.** No independent check has yet.

## Still open

The command needs no flag in two cases, in which nobody who answers knows of a commit that would be lost. It prints the risk, but only afterwards.
In both tests a buyer is told of a sale, and the power fails on the two coordinators that have it, before the third or any shard has heard. The group waits, as it should. After the vouch, `resolve` says that the sale was aborted.

| vouched for | how the sale is lost | expected to fail |
|---|---|---|
| A replica that seems only to have rebooted | Its disk was restored, and the machine that still has the sale is away. | `vouching::a_vouch_without_a_flag_for_a_rebooted_replica_loses_no_sale` |
| A lost replica, while every member answers and one has all that is known | Only the two missing disks had the sale. | `vouching::nor_does_one_for_a_lost_replica_while_all_answer` |

`POST /v1/node/groups/{group}/vouch` surveys nothing and has no flag, so it also accepts every loss in the first table. It gives the same order as the second test.

No node can tell these histories from harmless ones. What is left to try is to ask first: have the order carry the operator's consent, and have the replica refuse it otherwise.
That has not been tried, because operators' scripts call the command without a flag in just these cases. The tests run in the simulator, which has no command line: they check what the command looks at, and give the order that it would.
