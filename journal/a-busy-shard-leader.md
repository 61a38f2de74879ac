# A busy shard's leader

**The problem.** One thread limited two goals. 30,000 claims a second on one block had a p99 of 132 to 288 ms, against 50.
And 500,000 checkouts a second need 135,000 legs from the hottest payee's shard, at 5 µs each at most.

All figures are from builds without LTO, on a shared machine whose load was between 70 and 200 and which has no performance counters.
A warm credit took 5 µs there, and [2.4 on a quiet one](a-branchs-memory.md). So only the ratios mean much.

## Claims

`best-available-one-block.toml` on the shape `groups=1,seats=1,payments=1,orders=1` and four cores sold 12,000 a second. The block's leader took 46 µs for each.

| share of that thread, by the functions' names | what was wrong | now |
|---|---|---|
| The table, over a quarter | Each seat's condition found, read, checked and unpacked the same block, and searched it from its beginning. | A run keeps its last eight blocks for a turn, and a seek begins where the last one ended. |
| The map, about a sixth | It took each seat by itself, five times, through three trees. | A seat is a bit in a word of 64, and adjacent seats change together. |
| The locks, about a sixth | Thousands of keys lay in one B-tree, and each step called `memcmp`. | They lie in rings, since they come and go nearly in order. Short keys are compared by words. |

**The wait had a second cause.** A block sells out in 0.4 s, and its first buyers waited while all 50,000 seats were read. No saving for each claim would have ended that.
The table is read in order of key, so a map is now built only as far as the picks need. `none_left` still takes all of it.

A run that has been found may not be the best, since rows interleave: `A6` and `A7` lie around `A60`. Any such row's stem begins both the run's key and the next unread one,
so a pick looks those few stems up, and reads on if one has another row. A block whose numbers are not padded to one width so waits until its stem has been read.

| the block's leader, µs a claim | before | all but the rings | all |
|---|--:|--:|--:|
| That cluster at 12,000 a second, one run each | 46 | 24 | |
| Two such clusters side by side at 6,000 a second, twice | 45, 43 | | 29, 28 |
| Their p99, ms | 382, 823 | | 86, 108 |
| The benchmark `busiest`, without sockets | | 23.1, 21.5 | 18.5 |

So the cost is about halved at the higher rate, and falls by a third at the lower, where waking up counts for more. The blocks and the map were not timed apart.
**30,000 a second was not run here**, since four cores cannot carry it. Every audit was clean.

`best-available.toml` ran twice on those cores while three shard leaders and three decision leaders were killed within 14 s, at 10,000 and 6,000 buyers a second beside the races.
Both audits passed. Both runs were overloaded once the races and kills began, and 44,000 and 8,900 buyers gave up.

| not built | why |
|---|---|
| Checking the bound puts against the map | It would save the 15% that lookups still take. But a wrong map could then sell a seat twice, and sales by name would gain nothing. |
| Building a map before the first claim | A shard does not know which value will be asked for. |
| A hash table for a busy partition's locks | Scans need them in order. |

**A wrong start.** The blocks were first kept until they were pushed out. Two scripts then failed, in which a leader's reads hang and it must hand over: the one key that they read no longer touched the disk.
Neighbours come within a turn, so that is now how long a block serves.

**The lone buyer.** A new shard leader has no marks, so a resend's pick took its own parked intent for a rival's. It now waits for that intent to end, as its puts would have.
Reading the run back from the intent's writes was rejected, because the transaction's other operations may write seats too.

**Plain checkouts.** In a profile of the whole peak before these changes, functions of claims and binding had 34 of the servers' 37,029 samples, or 0.1%. That misses whatever was inlined.

## The hottest payee

`cargo bench -p ledgerline-steps --bench busiest` gives a leader frames of legs, of which four in five credit one account. It has no sockets. Each pair of builds ran at the same time.

| µs a leg, with so many undecided | 128 | 12,800 | 102,400 |
|---|--:|--:|--:|
| Before | 5.15 | 5.85 | 6.17 |
| The sweep for attempts in doubt touches no holder, closed attempts are bits, rings are searched from the front, and a busy balance is overwritten in place | 5.07, 5.01 | 5.48, 5.52 | 5.65, 5.46 |
| Pending additions lie in rings too | 5.10 | 5.47 | 5.43 |

- **The sweep grew with the backlog.** It took a cache miss for every holder every 50 ms, so a leg cost the more, the later its decision was. The rest is logarithmic.
- **The gain is 6% at the depth that 135,000 a second would have**, and the profile is flat again. Rings for the additions gain nothing, and are there because the locks share their type.
- **A leg that has to queue costs a sixth more**: 6.4 µs in waves of 12,800.
- **Nothing large is left to move off the thread.** Entries are compressed and runs are written elsewhere already. Writing versions is 13%, and the next read needs them.
- In the profile of the peak, the payee's leader took about 6 µs more for each credit than the other payments leaders did. **So 5 µs is likely on a quiet core, and is not shown.**

**No jam was found.** All three replicas of the only payments shard shared a core with six busy loops, so that its leader got an eighth of it, as on [54 machines](where-the-time-goes.md#pushed-further-1) one got a third.
This was one run of `ladder.toml`'s buyers, before the table's last two rows, with a clean audit.

| buyers a second, 5 s each | 3,000 | 6,000 | 12,000 | 18,000 | 3,000 | 3,000 |
|---|--:|--:|--:|--:|--:|--:|
| Commits a second | 2,912 | 5,943 | 6,505 | 6,486 | 5,973 | 5,750 |
| Median, ms | 22 | 32 | 1,535 | gave up | 888 | 142 |

Sales held at twice and three times the capacity, and nothing was refused as busy. But the crowd took over 10 s to clear, and this run's queues were far below their bounds, which a shard at full speed might reach.

## What 150 store nodes spend

One run of the peak on `brambleway`, before these changes, beside other work. It was overloaded, so its waves were large and its wake-ups few. The stores took about 8.3 cores.

| | cores | wake-ups a second |
|---|--:|--:|
| Leaders' core threads | 4.9 | 20,000 |
| Followers' core threads, of which about a quarter unpacks entries | 1.35 | 11,500 |
| Checkpoints: followers', leaders' | 0.76, 0.51 | 6,900 |
| Packing entries | 0.54 | 800 |
| Logs | 0.48 | 15,500 |

The kernel is 15% of the leaders' core threads, and no function of ours is over 2.5%. **Nothing was changed for this.** Two designs remain, and each changes what is stored or sent:

- Followers that only log, and copy the leader's runs, would save at most their checkpoints and their unpacking: 1.1 cores, or 8% of the servers. A takeover would have more to do.
- Entries of orders with their keys packed apart would spare followers the unpacking of values that they leave in the log anyway: under 3%.
