# A group whose last replica was still copying cannot go on

Open. It takes three bad disks of three: one replica is copying the table when the other two lose theirs. No replica then has the commits between the first one's old table and its log.
Nothing wrong is answered, and the group goes on if one of the lost disks is put back.

**How it showed.** An independent check vouched for a lost replica in that state. The command took the copying one to have everything, and asked for no flag. All three then waited for a copy for ever, and `status` did not say why.

**What is fixed.** A replica that is copying no longer counts as having everything, so a vouch without `--accept-loss` is refused. `status` says that no replica has a whole table.
The test is `vouching::a_third_that_is_still_copying_does_not_cover_for_two_lost_disks`.

**What is not.** No vouch gets the group going from the old table. The only way on is to empty the last disk too, which gives up all of the group's data.
Expected to fail: `vouching::a_group_whose_last_replica_is_still_copying_goes_on_once_the_loss_is_accepted`.

**What is left to try.** With `--accept-loss`, the replica could set its log aside and go back to its checkpoint. A shard would then halt at the gap in its feeds, as usual. That has not been tried.
