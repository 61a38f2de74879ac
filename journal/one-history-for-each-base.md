# One history for each base

**The problem.** An accepted loss was a note beside a group's log, which neither the archive nor the feed read. So a restore [dropped sales](bugs/restore-drops-sales-after-a-vouch.md), the feed [skipped them](bugs/feed-hides-a-lost-log.md), and `verify` [listed instants](bugs/archiver-misses-an-accepted-loss.md) that `restore` refused. `verify`, `prune` and `restore` each had their own idea of what a base is good for.

## The design

One *audit* follows a base through the log, and says where its history ends. `restore` runs it as it replays. `verify` runs it for each base, `prune` for the oldest that stays, and the archiver before it calls a base complete.

| who lost | how the log shows it |
|---|---|
| A decision group | Its log no longer follows on. If the archiver was behind the old disk's end it does, and has a *break*. |
| A shard | A leader's fence has less of the feed than the shard had logged, and that leader then serves. |
| The catalog | Its log is shorter, in a later term. |

## Options

These were decided by argument. Only the chosen ones were built.

| choice | instead of | why |
|---|---|---|
| Finding a shard's loss in the decision logs | A new chain when the archiver hears of it | An archiver that is behind would drop the only copy of the lost sales. Old archives have the fences too. |
| A cursor stays a timestamp, and the log says where it is whole from | A history's id in each cursor | Any commit's timestamp and any pin's snapshot is a cursor. |
| The feed goes on across a shard's loss | 410 | It still has every commit, and is how an operator finds what the store lacks. |
| A restore audits as it replays, and begins again if its default instant is beyond the end | Auditing first | That would read all of the log twice in every restore. |

## Costs and limits

- A base reads back the log that was written while it was taken, and is taken again if a loss is accepted meanwhile. After a decision group's loss, each shard may note one at its first commit, so there can be several bases.
- The log does not show a shard's loss if an election comes before the next commit. So [the archiver asks the shard](bugs/election-hides-a-loss-from-the-audit.md).
- The audit runs no branch. One that writes something else when it is run again, by a bug, is found only by `restore`.
- A decision group that serves from old disks before anybody notices has its break where the operator vouches, which is too late.
