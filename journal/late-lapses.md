# Why carts lapsed late

**The problem.** Beside a quarter of the peak, [a million carts](timers.md) lapsed 1.6 s late at the p99, with a median of 0.24 s. The aim is one second.

**Wrong guesses.** The kills were blamed first, and then offers that were lost or turned away. But the same command on a quieter day gave a p99 of 378 ms, with two shards' leaders 85 to 95% busy.
At a little more load on one ledger shard, lapses were seconds late with no fault at all, and a sample of the firings had none that was turned away.

**The cause** was a shard whose thread was full. Pledges, registrations and balances are each a lookup in a file, and those took about half of its time. Three things made that worse than it had to be.

| what | how it showed | change |
|---|---|---|
| [Partitions took equal turns](a-backlog-starves-the-payees.md), so the account that holds a quarter of the carts' money starved. | 22,049 aborts as `busy` in one run. Payments missed their deadlines, and became further lapses. | e4dd6fe8 |
| The coordinators' date moves in jumps of up to 250 ms, and each jump's timers were offered at once. | The window of 1,024 was often full and then nearly empty. | 4d4548a3: the shard follows the date in steps of 10 ms, at one and a half times its speed. |
| Clearing up after cancelled timers competed with firing. A clearing that had timed out took the place of a repeated firing. | The window for repeats stayed full for 15 s, and the worst lapse was 10 s late. | 69065dd8: clearings wait while due timers do, and are repeated in their own window. |

To exchange clocks more often would also have removed the jumps. It was not built: those messages time the links, and an earlier build would take extra ones for signs of loss.
To release a pledge without looking it up would save two of a ledger's seven lookups for each pair of carts. That changes what a stored operation writes, so it needs a cluster version, and was not built either.

## Each change, with one ledger shard at its limit

`testing/carts.py --shape groups=1,seats=2,payments=1,orders=1 --carts 300000 --rate 22000 --rest 4 --beside 'workloads/peak.toml --accounts 300000 --rate-scale 0.15 --time-scale 0.5'`, with its kills taken out.
The four ran side by side on eight cores each, three times, and changed cores each time. The last three were one trial build with switches. Every audit passed.

| ms | lapses, p99 | worst | the sale's p99 | `busy` |
|---|---|---|---|---|
| 84ce8d0f | 5,959, 5,032, 4,831 | 12,950, 12,342, 13,483 | 354, 522, 360 | 38,990, 30,270, 32,817 |
| with turns for the oldest branch | 2,438, 2,096, *7,683* | 2,543, 2,194, *7,777* | 385, 390, *3,539* | 245, 250, *250* |
| and even offers | 777, *6,344*, 758 | 875, *6,427*, 845 | 368, *937*, 395 | 165, *250*, 187 |
| and clearings that give way | *5,808*, 428, 537 | *5,894*, 477, 604 | *1,213*, 145, 293 | *83*, 42, 146 |

The runs in italics had the last eight cores, and were far worse whatever the build. In one, 15 buyers gave up. The disk's interrupts probably go there, but that was not checked. The first row never had those cores.
So a shard that is given more than it can do still makes timers late, and must be split. At 20,000 carts a second, even offers added about 20 ms to the median, in one pair of runs.

## Beside the full peak

`testing/carts.py --shape brambleway --beside 'workloads/peak.toml --accounts 3000000 --time-scale 1.8'`, three times on 32 cores, with that trial build and all three changes. No earlier build was run so.
A million carts were open together beside 81,230 purchases a second, half of them lapsed, and four leaders were killed. Each cart ended whole, none was early, no buyer gave up, and the sale's audit passed.

| ms | median | p99 | worst |
|---|---|---|---|
| Lapses in the calm | 248, 244, 236 | 299, 302, 293 | 528, 355, 347 |
| Lapses around the kills | 252, 246, 241 | 341, 314, 306 | 2,347, 2,235, 2,278 |
| The sale, kills included | 19, 17, 16 | 50, 40, 36 | |

The worst came as a coordinator was killed. The offers that it held are repeated after two seconds.
