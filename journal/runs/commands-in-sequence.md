# The operator's commands in sequence, and the changes after `2e0bedf7`

`host add` after `host remove` had destroyed the cluster file, though each was tested alone. So an independent check ran the commands in many orders on real processes: twice over, killed midway,
and from old copies of the file. After each sequence it cut the power or restored an archive, resent every sale, and counted seats and money.
A power cut here is `kill -9` with the witnesses removed, which loses no unsynced write. The clusters were tiny and the machine was busy, so no timing was judged.

## Found on `2e0bedf7`

Each script is in [`testing/defects`](../../testing/defects/README.md). It fails on `2e0bedf7`, and passes on `8a474ec3`. [The archive's fixes](../whose-history-an-archive-has.md) have a page.

| sequence | what happened | script |
|---|---|---|
| Two restores into one file, and one host keeps the first's directories | **A paid seat was sold again**, with every group `all sound`. | `two-restores-mix` |
| A rehearsed restore, and then the real one, archived to the same place | **The archiver copied nothing**, and said that it had every commit. | `archive-of-an-earlier-restore` |
| One archiver is paused while another prunes | It set the head back. `verify` said "intact", and a restore needed `--without head`. | `paused-archiver-rewinds-head` |
| All the first hosts are replaced, and come back on empty disks | `bootstrap` formed a second cluster, which **called paid sales aborted**. | `first-hosts-are-gone` |
| All the first coordinators are replaced | `changes --follow` stalled for good. | the same |
| `host remove`, then `host add`, which a newcomer had found | The cluster file was invalid. | `commands-in-any-order` |

Smaller ones were reported and have fixes, which this check read but did not run: an archive from before `rekey` secured its cluster was restored without tokens, `archive release` took another cluster's archive,
and two `host add` on one file overwrote each other.

**Two were left.** Both cost only time.

- If two `host add` run at once from two copies of the file, the loser's copy keeps nodes whose names are taken. A repeat says "there is another node". The command has since learnt to give those names up, and choose others.
- A host whose file lists only removed coordinators cannot rejoin on an empty disk. The manual now says to give it the latest file.

## What held

- `rekey` after hosts were added and removed, and twice over.
- Splits, merges, removals and `upgrade finish` that were killed, cancelled, repeated, or met by a power cut. `vouch --rebooted` after those.
- Clusters of `f7c2f21` and `d786d35b`, upgraded, grown, split, rekeyed and restored.
- Restores into other stores and shards, and restores of restores, with timers whose registrars moved.
- On S3, two archivers that were killed, beside backups and prunes, with other archives under the same prefix.
- Random orders of the commands, with five seeds of 12 to 30 steps. In the first runs, most splits and merges were refused for lack of spares.

## The changes up to `ab39d0c6`

Reading found no wrong answer in the changes to the commit path, recovery, the cache of counters, the copying of blocks, or the freeing of files. It found four smaller faults, all since fixed:
a note of an overruling that would outlive a rollback, a paused node that kept its turn at the disk, a lock that `host add` could wait on for ever, and a least limit on threads that had not risen.

No message or record has a new encoding. Two things are newly stored without a new cluster version:

- An overruled replica has an empty file, `overruled-N`, which an older build leaves alone.
- A restored cluster's file has the line `restore`, which older builds do not know.

One rule differs between builds. [An overruled replica stays out](../bugs/overruled-replica-forgets-a-twin.md) while its peers run the older build and lack its generations.
By reading, `status --before-restart` would then hold up their upgrade. That was not run.

| run | result |
|---|---|
| The drill of upgrades from `2e0bedf7` to `06781012`, back and up again, at 1,000 a second | A clean audit, and nobody gave up. |
| Archives and a restored cluster of `2e0bedf7`, continued by `8a474ec3` and restored by both | Whole. |
| Values of 40 KB over TLS, so that couriers and the packing thread ran, through pauses, kills and a power cut | All 2,426 were exact on `06781012`, and all 2,601 on `8a474ec3`. |

The recorder was not part of this check.

## More sequences, after `a1c49abf`

These were run by the author of [the second fix to `bootstrap`](../bugs/bootstrap-forms-a-twin.md), once each, on tiny secure clusters. Beyond that bug they gave no wrong answer, and the books held.

| sequence | what happened |
|---|---|
| Three `host add` at once, from three copies of the file | Two chose other names, twice each. All 18 nodes joined. |
| A split, a new store, a removal and a backup at once, from three different copies | All four ended. |
| Two dead hosts are removed in turn, and return on their old disks while their successors are down. Then `bootstrap` and a `vouch` for each node, from the first file. | Nothing was served until the successors were back. The removed nodes ran on, since nobody tells one that was removed while it was down. |
| A host is added and a shard split while builds of versions 13 and 14 are mixed. The split's command is killed, and a host is rolled back. | The split ended. |
| `upgrade finish` from the first file while an old host is up, down, and then removed | It was refused twice, and then went through. |
| After that, the older build adds a host and starts its nodes, archives, and backs up | The cluster refused those nodes, and the archiver and the backup asked for a newer build. |
| That archive is restored into a file from the older `init` | It was refused, with the reason. |
