# Taking turns at a shared disk

**Problem.** At the peak, `04af4c3d` had a median of 15 ms, and a p99 of 68 to 138. Deciding took 5.6 ms at the median and 49 to 123 at the p99.
The shards' syncs had a p99 of 41 to 61 ms, against 13 to 16 for `f7c2f21`. The worst second's p99 was 205 to 330.

**Cause.** Two savings in [dozing](dozing.md) made rare work rarer and larger, and left every replica doing it at the same instant.

1. A shard closed its batch 250 ms after the batch's first commit. Waves reach all shards at once, so all 150 logs began together and stayed in step.
   By calculation that is 40 MB at a time. We found this by reading, since the syncs' p99 had grown by the same factor as the period.
2. A machine's replicas share the scrub's rate by resting for longer. But they start together, so all 210 read a segment of 4 MB at the same instant.
   `/proc/diskstats`, sampled every 25 ms, showed 400 to 560 MB read within 300 ms, at the same moment of each of three short runs. Those were their worst seconds:
   p99s of 211 to 473 ms, where later seconds had 28 to 70.

**Decision.** Each shard has its own instant in every 250 ms, at a multiple of the golden ratio. No batch waits longer than before. Each replica's scrub begins at a random point of its rest.

| option | verdict |
|---|---|
| A random period for each batch | The shards would drift apart only slowly, and bunch by chance. |
| Batches every 80 ms again | It gives back the saving in CPU, and the shards would still be in step. |
| A scrub that stands back like a merge | Reads would still begin together, and a large table must be read in a day. |

**The first change by itself.** `peak.toml` on `brambleway`, 32 cores, two million accounts, one run each on a quiet host, with clean audits. The runs were of 12 and 36 s, so both
had the scrub's burst in different shares, and this shows only a direction.

| | orders' syncs, p99 in ms | MB written in 25 ms: 10th, 50th and 95th percentile |
|---|--:|---|
| By age | 23 | 10, 16, 26 |
| In turns | 10 | 11, 15, 21 |

**Both changes, with [those to the open groups](open-groups.md#only-load-that-lasts-and-that-more-groups-would-relieve).** These are the commits from `41849f79` to `22f6494e`, applied to `6814348d`.
`peak.toml` on `brambleway` with `--accounts 3000000 --time-scale 0.3` and default settings, on 32 cores, in turns, with clean audits. Waits are in ms. The scrub's change was not timed alone.

| | `6814348d` | after |
|---|---|---|
| Bought: median | 15, 16, 19 | 13, 14, 16 |
| Bought: p99 | 125, 103, 178 | 25, 26, 31 |
| Refused: p99 | 166, 133, 263 | 55, 57, 65 |
| The worst second's p99 | 298, 268, 374 | 63, 63, 78 |
| Deciding: p99 | 98, 82, 164 | 9, 10, 14 |
| Orders' syncs: p99 | 37, 23, 49 | 6, 7, 8 |
| µs a checkout | 207, 186, 188 | 167, 171, 177 |
| Bytes | 7,658, 7,178, 7,245 | 6,674, 6,710, 6,663 |

The earlier build's bad seconds were its first few, so a longer run would show a smaller gain. Its last seconds had p99s of 28 to 44.

Three other workloads ran once each on the later build, with `--accounts 1000000 --time-scale 0.2` and clean audits. Their p99s, bought and refused, were 19 and 25 for `hot-section`,
28 and 25 for `last-tickets`, and 71 and 91 for `doors-open`, which misses its goal in every second.

**Wrong guesses.** We first blamed the number of open groups, then flushes and new segments. Flushes were already spread at random.

**What is left.** Removing 500 to 800 MB of files within 300 ms, on a file system that discards at once, made writes take 4 to 8 ms. Whose files those were is not known.
