# Newer disks that are put back one at a time can all count as lost

**This is open.** Every coordinator is restored from a backup by mistake, and the newer disks are then put back one at a time, while one link is cut. In two of an independent check's three runs,
`status` ended with "catalog waits: every replica has lost its disk. Restore one of them.", and no command, though each disk held everything. The same steps on a shard passed.

**Likely cause.** The old disks claim [generations](old-disks.md), which are ignored only if their history is seen to have forked. The catalog's log is short, so its fork
[uses a term again](old-majority-reuses-a-term.md) or passes the mark. Its generations then count against the newer disks.

**Way out.** None is known. A plain `vouch` on two nodes did not end it, and `--even-if-behind` was not tried. [Recovery](../docs/recovery.md#a-whole-group-on-old-disks) says to stop all
of the group's nodes before putting any disk back, which these runs did not do.

**Test.** [The script](../testing/defects/newer-disks-count-as-lost.py), which is expected to fail. It can pass by luck, and failed in three runs of seven.

**Tried.** No fix has been, beyond the one that mended this for a shard.
