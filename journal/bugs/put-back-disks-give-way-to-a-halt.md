# Newer disks that were put back gave way to a halted history

**Found by.** An independent check that followed `status` after a majority's loss, on release 0.4.

**How it showed.** Two of a shard's disks were away, and the third was behind. After `vouch --accept-loss` for an empty replica the shard halted, and `status` said to put the newer disks back. Both then set their files aside for the one that was behind, and going on lost 17 of 40 sales.

**Cause.** The vouch begins an era, and a later era overruled an earlier one whether or not it had served anybody.

**Fix.** From cluster version 19, a history whose era comes from a vouch gives way just as one of the same era would: if it has not served since the two parted, and the other has served further. The newer disks ignore it meanwhile, so they never take up its voided marks. A refounding still overrules, and so does a history that has served.

A replica that goes on from its group's last table counts that choice as served. Otherwise it would give up that table for the longer logs of peers that have none.

**Not chosen.** Changing only the advice would have left an operator who finds the disks with no way to use them. Beginning the era only at the first service would need a new state in the log.

**Test.** `vouching::a_group_that_halts_after_an_accepted_loss_can_still_have_its_disks_back`, with the plant `unserved-vouch-overrules`. The models have no halts, and were not changed.

**Cost.** It needs `upgrade finish`, since an earlier peer would give way at the same time.
