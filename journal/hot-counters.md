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

`cargo bench -p ledgerline-participant`, on the benchmark machine. Cells are µs of the leader's CPU for each step, and
the longest turn in ms. `crates/participant/tests/growth.rs` plays the same scenes, and judges them by the meter.

STEPS_TABLE

## When it has run out

A buyer cannot be told "sold out" while a refund is undecided, and a refund cannot be granted ahead of buyers who were
waiting first. In strict order of arrival, each refund therefore stops the queue for two commits. In *lanes*, all the
waiting refunds go together, and then all the waiting buyers.

LANES_TABLE

## A transaction that has read the counter

Its read is compared with the committed total before it asks for any lock. The total has nearly always changed, so it
hears `conflict` at once. If not, it waits in a lane to which nobody gives way. It gets a place in the ordinary queue only
if the key changes hands and its read still holds.
