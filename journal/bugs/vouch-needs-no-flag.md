# A vouch could lose commits without a flag

**How it showed.** An independent check noted that `vouch --name` let a halted or emptied replica go on, and only then printed what that had cost. The same words released a replica that had only rebooted.

**First fix** (`crates/cli/src/vouch.rs`). The command surveys the cluster first, and needs `--accept-loss` whenever it can see a loss, or the risk of one. It says which, and `status` prints the flag.

| it refuses | since |
|---|---|
| A halted leader, or one that a shard contradicts | Another group has commits that it lacks. |
| One of two histories | The other is given up. |
| A replica that has heard of a commit which nobody has | That commit is given up. |
| A replica that has lost data, while another does not answer | That one may have the last copy. |
| The same, while no replica has all that is known to be committed | Something is lost for certain. |

For a replica that has only rebooted it uses the order that the replica itself checks again, so a loss that comes to light meanwhile is not accepted.

A sibling: a vouch for a decision group's lost replica also switched off its roll call, so it went on to deny commits that the shards had. It now halts if a shard knows better, and that takes the flag.

## Losses that nobody can see

That left two cases, in which nobody who answers knows of the commit. A buyer is told of a sale, and the power fails on the two coordinators that have it, before the third or any shard has heard.
The group waits, as it should. After a vouch with no flag, `resolve` said that the sale was aborted. And the HTTP route surveyed nothing, so it accepted every loss in the table above as well.

| vouched for | how the sale was lost | it now needs |
|---|---|---|
| A replica that seems only to have rebooted | Its disk was restored, and the machine that still has the sale is away. | `--yes`, as `vouch --rebooted` always did |
| A coordinator's lost replica, while every member answers and one has all that is known | Only the two missing disks had the sale. | `--accept-loss` |

**Fix** (`crates/node/src/admin.rs`). The order now says which risk the operator takes, and the node refuses any other. `POST /v1/node/groups/{group}/vouch` takes none unless it has `?accept_loss=true`.
The command prints the risk before it gives the order.

An order that takes no risk is obeyed in one case: a *shard's* replica has lost data, both others have answered it, and one that has lost nothing has a whole table and every marked entry. That is how scripts repair two wiped store disks, and it has been made harmless.
A decision group keeps each commit until the shard has logged it, so a leader that lacks one finds a gap in the feed, and halts. Ending the halt needs the flag. And this order, unlike the others, voids no mark and overrules no history, so the missing disks can still be put back.

**Considered and dropped.** Asking the shards before a decision group's vouch. A shard's leader holds the keys of a commit that it has not heard of, but only in memory, so after its restart nobody knows. An abort that a client was told of leaves no trace at all.

## A vouch for the catalog was forgotten

A rebooted catalog waits for every decision group, and a vouch excuses those that are down, a second later. Only the leader knew of the word, so a change of leader voided it, after the command had reported success.
Every message between the catalog's replicas now passes it on. It is not logged, so it excuses nothing after the next power cut. It is still lost if the leader dies before any follower hears from it again.

**Tests.** In the simulator, all of `vouching`, whose first two were expected failures. On real processes, `a_vouch_that_would_leave_the_last_copy_behind_needs_its_own_flag`, which also tries the HTTP route,
`after_a_power_cut_that_kills_a_disk_status_says_whom_to_vouch_for` and `a_shard_whose_disks_have_all_gone_back_halts_until_an_operator_vouches`.
`losses::a_shard_halts_when_a_decision_group_has_forgotten_its_commits` has the first fix's sibling. The planted bugs are `coordinator-is-vouched-for-without-a-flag` and `word-for-the-catalog-stays-with-its-leader`.

[docs/recovery.md](../../docs/recovery.md) was then followed on local clusters, in 21 cases, with the commands that `status` offered. Each ended with every group sound, and sales were missing only after `--accept-loss`.
Processes were killed and witnesses removed in place of `systemctl` and reboots. The steps for `ssh`, another address, torn writes and tokens were left out.

**Cost.** A script that calls `vouch --name`, or the HTTP route, needs a flag in every other case. `vouch --rebooted --yes` is as before. The command waits up to 2 s for nodes that do not answer.
The peer protocol has one more order and one more byte in each message between replicas, within version 7.

**Who tried to break it.** An independent check read it, and gave the order that takes no risk to shards under load, in 1,200 simulated runs with wipes, restores, pauses and cuts. No answer was wrong.
It found that the order was obeyed [though the third replica was still copying](last-replica-is-hollow.md), and that a vouch for a rebooted replica took no generation. Both are fixed.
If the missing disks are put back after a halt, `status` may report two histories, though the second has only an empty entry. That is left: it errs towards asking.
