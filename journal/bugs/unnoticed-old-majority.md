# A majority of old disks that nothing contradicts

Open, and no fix is possible. If a majority of a group is restored from backups, and no replica or shard that answers knows better, the commits since the backups are silently gone.
So are aborts, of which no shard knows: in 3 of 1,000 simulated restores of a decision group, an id that had been aborted was sent again and committed.

Every machine that is heard then holds what it would after a power cut at the time of the backup. From that the cluster must resume by itself.

Whoever does know better stops it. A member's [marks](../old-disks.md) expose the old disks, even after they have gone on for many terms. A shard halts [a restored decision group](restored-group-answers-too-soon.md),
and a decision group a restored shard. Old disks that have served nobody are set aside. If they have served, the operator chooses which history to keep.
That holds even if [the two histories share a term](two-histories-share-a-term.md).

Expected to fail: `losses::a_sale_survives_though_every_disk_goes_back_to_before_it`.
So is `forgotten::a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it`. A read is not logged, so once every node that saw its timestamp has restarted, a restored catalog can issue lower ones.

So is `reshaping::an_added_stores_sale_survives_though_only_its_silent_nodes_know_of_it`. If every first node is from before a `store add`, only that store's nodes know of it.
While they are silent, the rest see just what they would after a power cut in a cluster whose spares stay down, or that never had any. Waiting for them would stop that cluster for good.
So a rebooted decision group [listens](slow-start-skips-the-listening.md) for 1.5 s before it answers for earlier ids, and stops whenever one of them is heard. An id that was asked about in between has been aborted.
On a secure cluster, a node of a later host is believed only with a [ticket](../a-layout-in-the-catalog.md#nodes-that-the-coordinators-have-forgotten). One that has lost its tickets cannot be told from a stranger, and counts as silent.

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
