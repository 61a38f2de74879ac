# A group whose last replica was still copying could not go on

It takes three bad disks of three: one replica is copying the table when the other two lose theirs. No replica then has the commits between the first one's old table and its log.
Nothing wrong is answered, and the group goes on if one of the lost disks is put back.

**How it showed.** An independent check vouched for a lost replica in that state. The command took the copying one to have everything, and asked for no flag. All three then waited for a copy for ever, and `status` did not say why.
The only way on was to empty the last disk too, which gave up all of the group's data.

**Fix.** A replica that is copying no longer counts as having everything, so a vouch without `--accept-loss` is refused. `status` says that no replica has a whole table, and prints the vouch for the copying one.

With that flag it goes on from its old table (`go_on_from_the_table` in `crates/replica/src/replica/hollow.rs`). It does so only if every other member has told it that it has no table which reaches the log.
It sets aside its log and what it has copied, and keeps them. Raft cannot go back, so it skips ahead to a new term, as if that had only empty entries from the table on.
A lost disk that turns up later therefore has [another history](two-histories-share-a-term.md), and sets its files aside. A shard then halts at the gap in its feeds, as after any loss.

**Tests.** `vouching::a_third_that_is_still_copying_does_not_cover_for_two_lost_disks`, and `a_group_whose_last_replica_is_still_copying_goes_on_once_the_loss_is_accepted`, which was an expected failure.
`last_table.rs` has a shard and a decision group, the vouches in either order, a crash just after, the lost disk's return, and a vouch while another member has a table. A unit test of `status` covers its advice.
The planted bug is `hollow-vouch-asks-nobody`.

In 220 random runs, with vouches and restarts in any order, the group went on and its replicas agreed. It was also followed once on real processes, with the three commands that `status` printed in turn. A key from the old table was there, one from the gap was not, and all three replicas became sound.

**Cost.** None, in a group that is well. If the replica had deleted its old table to make room for the copy, there is nothing to go on from, and `status` says so.

**Who tried to break it.** An independent check emptied or rolled back all the other disks of a shard or a decision group, of three or five, while one replica was copying. It vouched as `status` advises, with kills and power cuts just after.
In all 576 simulated runs the group went on, its replicas became equal, and a sale from the old table was still there.
By reading it found two ways to give up more than one must, which are left. `status` passes over a member that has lost data, even if its old table is newer. And HTTP's `/vouch?accept_loss=true` may be obeyed while a whole peer has just rebooted and has yet to apply its log, which the command checks for.
