# A majority of old disks that nothing contradicts

**Open. Two parts have a fix left to build.** If a majority of a group is restored from backups, and no replica or shard that answers knows better, the commits since the backups are silently gone.
So are aborts, of which no shard knows: in 3 of 1,000 simulated restores of a decision group, an id that had been aborted was sent again and committed.

Whoever does know better stops it. A member's [marks](../old-disks.md) expose the old disks, even after they have gone on for many terms. A shard halts [a restored decision group](restored-group-answers-too-soon.md),
and a decision group a restored shard. Old disks that have served nobody are set aside. If they have served, the operator chooses which history to keep.
That holds even if [the two histories share a term](two-histories-share-a-term.md).

Expected to fail: `losses::a_sale_survives_though_every_disk_goes_back_to_before_it`.
Two cases have their own pages: [a restored catalog](restored-catalog-changes-snapshots.md), and [a store that was added since](added-stores-commit-called-aborted.md).

## What a model shows

This page used to call all of it impossible to fix. A review disputed that, and [a small model](../../testing/models/restored.py) bears the review out. It has one id, one shard, and each group as a single log.
Only the decision group goes back.

| what must stand | rule | verdict |
|---|---|---|
| A commit | As built | Broken: the group answers, and goes back before the shard has logged it. |
| A commit | Nobody is told until the shard has logged it. | Holds. |
| A commit | The same, in [a store that the old disks do not know of](added-stores-commit-called-aborted.md) | Broken. |
| An abort | As built | Broken: the id is sent again, and commits. |
| An abort | After a reboot, an older id without an outcome is aborted. | Holds, unless the id is dated ahead. |
| An abort | Nobody is told until a shard has logged it. | Holds, whatever the date. |

## Left to build

Neither has been tried in the nodes.

- **A commit that no shard has logged.** Hold every answer that says "committed", to lookups and resends too, while the commit is in all of its feeds. One shard's log is enough for the roll call to halt the group.
  A new leader can tell from the feeds which those are. Shards log in batches and are asked every 60 ms, which in one simulated sale took 130 ms, against 2 ms for the answer. So they must log at once, and say so unasked.
  Scripts that take an answer while the shards' logs are held back must then be replaced. The change feed would have to wait too.
- **An aborted id that commits.** Give aborts a place that a shard logs before anybody is told, such as a count of the group's entries, and compare it in the roll call.
  Aborting older ids is cheaper, but misses ids that are dated ahead. And a clock that is fast at boot would abort every sale until the true time had caught up, so it would endanger an ordinary power cut.

## What no rule can fix

Assume that every node which has heard of a commit goes back to before it, that nothing outside the cluster is asked, and that the cluster must resume by itself after a power cut.
Then each node holds what it would after a power cut at the time of the backup, and must act alike. The expected failure is that case. Nobody else has tried to refute this argument.
