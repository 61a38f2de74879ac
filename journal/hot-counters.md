# A counter that everyone buys from and everyone watches

**Problem.** In `last-tickets.toml`, 44,000 buyers a second take places from one counter, while people watch it and
refunds keep reopening it. On `b30e4a1` the shard collapsed for good after six seconds, with stock still left: as reported
to us, 1.3 million buyers gave up, and there were 10 elections.

**Decision.** No step walks a counter's versions or its holders. A read finds its snapshot by binary search, a busy
counter's recent totals are kept in timestamp order, and its waiters queue in lanes.

## Why it collapsed

Additions commute, so they reach the shard in any order, and each version holds the running total in order of *arrival*.
A read walked back from the newest version until it had passed its snapshot. That is as long as the shard's lag. So a
small delay made reads dearer, which made the delay longer. The first version was tuned with a hot payee that nobody
read, and never met this.

## Reading a total

| option | |
|---|---|
| Versions in timestamp order | Not built. A late addition would have to rewrite every later total, and rows never change. |
| A running total for each decision group | Not built. A group's commits arrive in the order of its log, which is still not that of their timestamps. |
| A Fenwick tree in the table | Not built. It writes about 17 rows for each sale, on every counter, to help the few that are read. |
| **A floor in each version** | No later arrival has a timestamp below it. Floors never fall, so a read can search for its place. It costs a few bytes a version. |
| **and recent totals in memory** | After the search, a read still walks the additions that were undecided together. Once that exceeds 32, the leader sorts that counter's additions as they come. |

An addition also no longer reads the table while others are pending, and the pending additions' bounds are kept in ordered
maps, where they used to be scanned.

## What each step costs

`cargo bench -p ledgerline-steps --bench participant`, on the benchmark machine. Cells are µs of the leader's CPU for each step, and
the longest turn in ms. `testing/steps/tests/growth.rs` plays the same scenes, and judges them by the meter.

| step | least N | N | 10 N | 100 N | 1,000 N |
|---|--:|--:|--:|--:|--:|
| a sale from a counter with N versions | 1,000 | 1.8 / 0.2 | 1.7 / 0.2 | 1.7 / 0.2 | 1.7 / 0.2 |
| a read of a counter, N/2 of its N versions ago | 1,000 | 8.4 / 0.9 | 8.6 / 0.9 | 9.6 / 1.3 | 115 / 1.4 |
| a sale from a counter with N holders | 30 | 1.9 / 0.3 | 2.0 / 0.2 | 2.1 / 0.3 | 2.2 / 0.3 |
| a read of a counter whose N holders ended in reverse | 30 | 0.9 / 0.1 | 1.0 / 0.1 | 0.9 / 0.1 | 1.0 / 0.1 |
| a conflict on a counter with N holders | 30 | 1.5 / 0.2 | 1.5 / 0.2 | 1.5 / 0.2 | 1.5 / 0.2 |
| a seat in a partition of N keys | 1,000 | 2.4 / 0.3 | 2.6 / 0.3 | 3.3 / 0.4 | 4.4 / 0.5 |
| a page of 100 in a partition of N keys | 1,000 | 20 / 2.1 | 21 / 2.2 | 28 / 2.2 | 40 / 2.2 |
| a seat in a partition with N held keys | 30 | 2.7 / 0.3 | 2.7 / 0.4 | 3.0 / 0.3 | 3.7 / 0.4 |
| a seat in a partition with N waiters | 15 | 2.7 / 0.4 | 2.7 / 0.3 | 2.6 / 0.3 | 2.7 / 0.3 |
| each of N waiters is refused after the sale | 15 | 1.1 / 0.0 | 0.8 / 0.1 | 0.8 / 1.3 | 0.9 / 1.5 |
| each of N branches that arrive at once | 30 | 1.5 / 0.0 | 1.5 / 0.4 | 1.6 / 0.4 | 1.8 / 0.6 |
| each of N finishes that arrive in reverse | 30 | 1.0 / 0.0 | 0.7 / 0.2 | 0.7 / 1.5 | 1.0 / 3.1 |
| each of N commits that a new leader replays | 30 | 2.0 / 0.0 | 1.4 / 0.4 | 1.4 / 1.4 | 1.5 / 4.0 |

These are from just after `87677c6`. The one jump, to 115 µs, is where the versions no longer fit in the memtable. We take it to be the
search's probes, each of which then decompresses a block, but did not profile it.

## When it has run out

A buyer cannot be told "sold out" while a refund is undecided, and a refund cannot be granted ahead of buyers who were
waiting first. In strict order of arrival, each refund therefore stops the queue for two commits. In *lanes*, all the
waiting refunds go together, and then all the waiting buyers.

We ran `last-tickets.toml --time-scale 0.7` on `brambleway`, in turns, twice each. All audits passed. The host took 14% and 11% of
the cores in the first pair of runs, and at most 1% in the second.

| | commit | gave up | refused as `busy` | p99 of the refused, ms | median wait for the key, ms |
|---|---|--:|--:|--:|--:|
| order of arrival | `3bcb4f7` | 17,075 and 5,120 | 1.6 and 1.3 million | infinite and 9,600 | 1,704 and 918 |
| **lanes** | `db310ec` | 0 and 0 | 0 and 0 | 52 and 27 | 18 and 8 |

So cheap reads alone would have left a second collapse, at the moment when the counter runs out.

## A transaction that has read the counter

Its read is compared with the committed total before it asks for any lock. The total has nearly always changed, so it
hears `conflict` at once. If not, it waits in a lane to which nobody gives way. It gets a place in the ordinary queue only
if the key changes hands and its read still holds.
