# A snapshot from an old catalog misses a sale

**Open.** A read that names its snapshot can miss a sale that was acknowledged before the snapshot was taken. It takes [a coordinator that was replaced under a vouch and runs again](forgotten-witness-outlasts-a-vouch.md), beside a member that missed the vouch, while every store is away.

**What to do.** After vouching for a disk that has moved, wipe or reboot the former machine.

**Found by** an independent attempt to break the fix of that bug, in 4 cases of 4. Release 0.4 gets reads without a snapshot wrong too.

**Cause.** A shard refuses a read whose timestamp is of an earlier term than one of its commits, but only if that timestamp is also the read's snapshot (`SnapshotRead::is_outdated_by`).

**Left to try.** Refuse every such read, and have the gateway take another timestamp. Dropping the condition alone is wrong: the refusal is `SnapshotExpired`, so an ordinary election would expire good snapshots. Nothing has been built.

**Test.** `old_catalog::nor_if_the_read_names_a_snapshot_that_it_has_just_taken` is expected to fail, like [the script](../../testing/defects/old-catalogs-snapshot-misses-a-sale.py).
