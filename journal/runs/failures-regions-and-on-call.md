# Failures, regions, on-call work and PostgreSQL

What `fbcdbcc8` to `62fbd677` added, what was measured, and what is left. Each link has its own runs.

## Figures

| | measured | goal |
|---|---|---|
| [The peak on one machine](figures-of-earlier-builds.md#the-peak) | Carried. The p99 misses, [for two reasons](../slow-spells-of-the-host.md): the host pauses writes at 440 MB/s where we write 510, and a loser waits for two commits, which is 53 ms even in memory | 50 ms |
| [Beside `372662da`](the-peak-after-resting-flushes.md) | p99s of 286, 1,344 and 2,512 ms, against 855, 153 and 147. Whether this work made the peak slower than `74a915fb` is not known: time those two in turns first | Quicker |
| [Claims on one block](../best-available-beside-postgres.md#on-a-quiet-machine) | 107, 59 and 42 ms | 50 ms |
| [On 54 machines](../where-the-time-goes.md#with-spread-leaders-and-long-ticks-216e7e44) | 244,000 a second, from 168,000. The coordinators' core threads fill first | 300,000, then 500,000 |
| The peak's p99 there | 0.6 of `c05bddb9`'s | A third |
| [A surge](overload-reviewed.md) | Waits are usual after 11 to 13 s, and the five bugs of overload stay open | Missed |
| [Three regions](../../docs/regions.md) | A median of 44 ms, and a pause of 0.6 s when the home dies | 50 ms, 1.5 s |
| Ordinary failures | They need nobody. With syncs of 80 ms, sales resume in 4.9 to 5.7 s on a crowded machine | 5 s |
| Explanations | 716 more instructions for a checkout, or about 2% of a leader's thread. Not timed at the peak | Under 2% |

## What the readers found

Each mechanism but the explanations, the recipes and the resting flushes was then attacked on real processes by somebody who wrote none of it.

| subject | fixed | open |
|---|---|---|
| [Power cuts and old disks](breaking-resumption.md) | A deadlock in the healing of two losses | Two waits for an operator **that `c05bddb9` did not have**: [a power cut during that healing](../bugs/power-cut-while-healing-two-losses.md), and [a partial cut with an old disk](../bugs/needless-two-histories.md) |
| [Added groups](breaking-added-groups.md) | A cancelled sale after every coordinator went back to old disks, and a wait | [A forgotten growth](../bugs/forgotten-growth-stops-takeovers.md) |
| [Regions and speed work](breaking-regions-and-speed-work.md) | A false `too_large`, and slow moves | [The catalog stays away](../bugs/catalog-stays-away-while-healing.md) |
| [Sales with SQL](breaking-sales-with-sql.md) | Six faults, of which four parted a row from its seat | [In Go, SQL after a rollback](../bugs/sql-after-a-rollback-commits-alone.md) |
| [Claims](breaking-claims.md) | | [A lone buyer can miss seats that were just refunded](../bugs/claim-misses-a-refund.md) |
| [Explanations](a-last-look-explanations-and-flushes.md), only read | A cut-off coordinator showed keys' names to a revoked token | |
| [The daily jobs](daily-jobs-from-the-guide.md) | Misleading prose | The refund recipe misses card sales, and the seat map rescans every seat |
| CI's fixed seeds | | [An unfinished refounding stops a shard](../bugs/unfinished-refounding-stops-a-shard.md), and [a timer waits for room](../bugs/timer-waits-for-room-beside-a-stopped-shard.md) |
| Many machines | [Aborts that starved](../where-the-time-goes.md#aborts-that-starved) | |

## The blind drill

A model that had only the manual and the command was given four ids, from a frozen shard, a key held behind it, a hot key and slow disks. It named all four causes with `ledgerline explain`. Three things misled it, and are not mended:

- A hot key reads like one slow holder, since no queue's length is shown.
- The leader is listed among the late members.
- `status` said that a restart was not safe, and gave no reason.

## Not done

- The ten-minute peak, the peak without five coordinators, and the sweep beside PostgreSQL.
- Parcels while the feed or an archiver is in use.
- A whole `cargo xtask plant`, and fresh seeds in bulk. Many new plants are known only to apply. `bd9c6e92` and the explanations have no model.
- `traceparent` in the Python, Go, TypeScript and Java clients. The dashboard's queries are tested in Prometheus, but it has not been opened in Grafana.
- The rates with PostgreSQL come from a busy machine, and predate `62fbd677`.
- Clusters of `c05bddb9` keep their timers' registrars in the ledger.
- The manual is over its 32,000 words, and the changelog over its 2,000.
- Reviews of three changed checks: [a late upgrade](../corrected-checks/a-node-hears-of-an-upgrade-late.md), which is less strict, [two dials](../corrected-checks/both-ends-dial-at-once.md) and [two wiped replicas](../corrected-checks/two-wiped-replicas.md). Nobody has gone through every other removed line of a test.
- `earlier-clients.sh` on the final build.
- Splitting `archiver.rs`, `files.rs` and `rejoin.rs`, which have 625 to 706 lines.
