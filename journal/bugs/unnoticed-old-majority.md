# A majority of old disks that nothing contradicts

Open, and no fix is possible. If a majority of a group is restored from backups, and no replica or shard that answers knows better, the commits since the backups are silently gone.
So are aborts, of which no shard knows: in 3 of 1,000 simulated restores of a decision group, an id that had been aborted was sent again and committed.

Every machine that is heard then holds what it would after a power cut at the time of the backup. From that the cluster must resume by itself.

Whoever does know better stops it. A member's [marks](../old-disks.md) expose the old disks, even after they have gone on for many terms. A shard halts [a restored decision group](restored-group-answers-too-soon.md),
and a decision group a restored shard. Old disks that have served nobody are set aside. If they have served, the operator chooses which history to keep.
That holds even if [the two histories share a term](two-histories-share-a-term.md).

Expected to fail: `losses::a_sale_survives_though_every_disk_goes_back_to_before_it`.
Two cases have their own pages: [a restored catalog](restored-catalog-changes-snapshots.md), and [a store that was added since](added-stores-commit-called-aborted.md).

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
