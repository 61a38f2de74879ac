# Best available seats under load, and beside PostgreSQL

**The question.** Does [`kv.claim`](best-available-seats.md) stay right while leaders die, and is it twice as fast as `SKIP LOCKED`?
Every figure here is one short run on a shared machine whose load was between 20 and 180, so the waits are upper bounds.

## Beside PostgreSQL, on the same four cores

Parties of four buy from successive blocks of 50,000. Each system's load generator shares the cores.

```sh
taskset -c 28-31 testing/skip-locked.py --seconds 5
taskset -c 28-31 ledgerline bench workloads/best-available-one-block.toml --shape groups=1,seats=1,payments=1,orders=1 \
    --accounts 300000 --time-scale 0.4 --rate-scale 0.6
```

| system | connections | bought/s | p99, ms | not adjacent | 5,000 racers, s |
|---|--:|--:|--:|--:|--:|
| `SKIP LOCKED`, any four | 16 | 4,500 | 16 | 8% | 0.08 |
| | 200 | 670 | 4,200 | 16% | 0.43 |
| `SKIP LOCKED`, fixed fours | 16 | 6,700 | 10 | none | 0.11 |
| | 200 | 1,400 | 1,300 | none | 0.63 |
| One lock, any adjacent four | 16 | 900 | 49 | none | 0.84 |
| | 200 | 480 | 580 | none | 2.2 |
| Ledgerline, offered 12,000 | | 12,000 | 69 | none | |
| Ledgerline, offered 18,000 | | 18,000 | 215 | none | |

So it sells 2.7 times PostgreSQL's best, with three replicas of everything against none. It does not wait less: PostgreSQL's few clients each wait for their answer, so no queue is counted.
Two earlier runs of fixed fours, on a busier machine, gave 4,700 and 5,100. Ledgerline's rows had the map with numbered rows.

**A wrong start.** With the primary key `(block, seat)`, "any four" sold 750 to 820 a second. With the key reversed, so that only the index of free seats suits the search, it sells 4,500.

## The goals, on the shape `brambleway`

These had the first map, with trees of text.

| workload | bought/s | median, ms | p99, ms |
|---|--:|--:|--:|
| One block, two runs | 30,000, with no repeats | 193, 217 | 390, 514 |
| 5,000 racers: winners | | 14 | 29 |
| 5,000 racers: losers | | 16 | 54 |

The block's shard leader had a full thread. The audits of those two runs failed, because the benchmark read only a block's first page. That is mended, and later runs at lower rates passed.

## With leaders killed

| workload | kills | audit |
|---|---|---|
| One block at 4,500 a second, with holds and refunds | two of the shard's leaders, two decision leaders | passed |
| The race, with holds and refunds | two of the shard's leaders, one decision leader | passed |
| `best-available.toml` at three tenths of its rate | three shard leaders, three decision leaders | **20 lone buyers missed the best seats.** The other rules held. |

Each got the run just after the best. Its decision leader had died after the shard's vote, and the resend's pick took its own intent for a rival's.
The simulator makes lone claims only once the faults are over, and the model's lone buyer is no longer alone once an attempt is unfinished.

Such a pick is now given the same run, and its puts wait for the dead attempt as any resend's do. In a smaller run with five kills, the build before
failed that rule, and this one passed its audit. The shard remembers the run only in memory, so if its leader changes too and the intent was parked, [the pick waits for that](a-busy-shard-leader.md#claims).

## How the benchmark does it

- **The book only counts.** It cannot know which seats are being claimed. A `none_left` writes its seats off, or a block with only scattered seats would never sell out.
- **A hold always lapses.** Its timer leaves a key whose version is the firing's timestamp, so the audit treats it as a refund. Payments that race a lapse are left to the shop's tests.
- **`none_left` is judged at one instant.** It is not enough that each seat was taken at some time during the request.

## On a quiet machine

`a42ff9c2` on `brambleway`, with a million accounts, on 32 cores that ran nothing else. The two workloads took turns, and every audit was clean. Waits are in ms.

| workload | median | p99, winners | p99, losers |
|---|--:|--:|--:|
| `best-available-race.toml --time-scale 0.5` | 14, 14, 15 | 19, 19, 19 | 29, 28, 33 |
| `best-available-one-block.toml --time-scale 0.6`, 30,000 a second | 63, 32, 42 | 288, 132, 138 | |

The race meets its 50 ms. One block carries the rate, with nobody giving up, but misses it. The host took 8% of the cores in its first run.

`32e89c5d`, after [the work on the shard's leader](a-busy-shard-leader.md), in the same way:

| workload | median | p99, winners | p99, losers |
|---|--:|--:|--:|
| The race | 12, 12, 11 | 27, 17, 15 | 27, 25, 25 |
| One block, 30,000 a second | 21, 18, 19 | 107, 59, 42 | |

One block now meets 50 ms in one run of three.

## Where one block's tail comes from

Four more quiet runs had [a trial](best-available-beside-postgres-spells.patch) on `3fffd7b0`, which sets each buyer's wait beside the threads' times. **All four missed 50 ms, and no cure was found.**

| run | median | p99 | the middle second's p99 | the worst second's | longest turn of a seats leader, in CPU time |
|--:|--:|--:|--:|--:|--:|
| 1 | 20 | 97 | 36 | 133 | 20 |
| 2 | 20 | 169 | 33 | 253 | 11 |
| 3 | 20 | 79 | 32 | 107 | 9 |
| 4 | 22 | 57 | 44 | 71 | 10 |

- **The tail is a few spells of 60 to 220 ms.** In seven of the nine, the block's leader ran for 0.8 of the time and queued for a core for most of the rest. Votes took up to 98 ms at the p99, while syncs took 5 and decisions 13.
- **It is not the start of a block, nor its map.** The median is the same throughout a block, and the spells fall anywhere in one.
- **It is not the decision leaders,** which stayed at about 0.6 of a thread each, nor restarts or queues for keys, of which there were none.
- **The leader has little to spare.** A claim takes about 20 µs of it on a shared machine, so 0.6 of the thread. Any stall then takes longer to work off than it lasted.
- **What starts a spell is not known.** Those nine all came after 15 blocks had sold out. We suspect first touches of memory as a shard's table grows, which are [dear in a virtual machine](a-cold-leader.md). A profile on six shared cores had two windows of 50 ms in which clearing pages took over 2 ms, and no other burst.

That thread's profile is flat: the bound puts' lookups take about a tenth, the picks with their builds an eighth, and the finishes an eighth. What would leave real room is the design that was [not built](best-available-seats.md#choices), in which the shard binds and votes in one visit.

With its data in tmpfs, the leader spent another 11% on asking whether a block is cached, since that file system has no reads that refuse to wait. So do not time claims there.

## The other goals, on `3fffd7b0`

Each had six cores of a busy machine.

| goal | result |
|---|---|
| The audit, while leaders are killed | `best-available.toml` at a tenth of its rate, with its races at full size. Two leaders of seats, three decision leaders and one of orders were killed. Nobody gave up, and the audit of 421,497 ids passed, and again after a kill of every node. |
| Plain checkouts cost under 1% more | Functions of claims had 15 of the servers' 60,769 samples under `peak.toml`. That misses what was inlined. No build without claims was timed. |
| `many-busy-keys-starve.py`, `waiter-holds-another-shards-key.py` | Each passed, once. |

**What [waiting for refunds](bugs/claim-misses-a-refund.md) costs.** One block sold 6,000 a second, of which 40% were holds that lapsed. The two rules took turns, and the machine grew quieter throughout, so the waits say little.

| | passing over | waiting |
|---|--:|--:|
| Picks that waited, of 59,829 | 0, 0 | 10,760, 11,021 |
| Attempts that began again | 0, 0 | 0, 0 |
| Cores of the block's leader's process | 0.38, 0.38 | 0.40, 0.42 |
| Median, ms, in the second and fourth runs, and in the first and third | 40, 22 | 59, 28 |

**Fresh seeds of `claims`.** 807 of 810 runs passed. The others found [a claim that lost its seats](bugs/claim-loses-its-seats-in-an-upgrade.md), [a panic of the checker](corrected-checks/only-a-claim-has-seats.md), and [a replica that copied from itself](bugs/survivor-copies-from-itself.md).
On `fb75c6e0`, 539 of 540 passed. Seed 816042793171 fails `true dates`, for a timer with no claim. Two of three coordinators' clocks were minutes and hours ahead, and the timer was due a second after its true time.
By reading, the checker then demands that it count from the majority's wrong date. The check was left as it is.
