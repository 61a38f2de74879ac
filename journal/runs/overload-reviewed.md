# A review of the changes for overload

A tester who wrote none of them read `5237d5e4`, `f89f030a`, `b6cce6a1`, `9da8d8b8` and `1b7331c7`, and ran them against the build before them. No wrong answer was found. One change lost sales.

## By reading

| suspicion | finding |
|---|---|
| A store guesses an id from before an election, and has it aborted | It can, if it lies and guesses the id's random bits. The abort is logged like any other, so it is true. |
| Other content under an orphaned id gets the abort, and not 422 | Yes, as after `resolve`. Nothing takes effect under that id, and the API's page says so. |
| A slow resend is aborted, where it used to commit | Yes, after two seconds. A lookup cannot have its outcome in five seconds otherwise. |
| Hold-offs delay outcomes after an outage | By a second at most for each refusal, since a held-off resend does not renew it. `resolve` and lookups are never held off. Three power cuts whose metrics were polled held off next to none. A shard's own outage was not staged. |
| A stall marks a partition as hot | A vote's wait counts from the attempt's first vote, less the shard's newest round trip. So neither another shard's delay nor a stall that is answered in order counts. |
| Clients of `c05bddb9` meet `CONGESTED` | The Rust client treats every cause alike, and the others use theirs only in messages. They were not run. Those three resend sooner than the new ones, and the API turns that away. |

The three planted mistakes were caught, each by its own test.

## On real processes

Twelve nodes had one core and the generator three, with data in memory. The machine had five to ten times as many busy threads as cores. The builds took turns, and every audit passed.

**A surge.** The mix was `surge.toml`'s, with 3,000 buyers a second, and 19,000 for 8 s. The most that either build sold was 7,000 to 8,600 a second. The usual median was 35 ms, and the p99 100.

| | before | after |
|---|--:|--:|
| **Clients that keep to their windows** | | |
| commits a second in the surge, about | 7,800, 7,800, 7,800 | 8,200, 7,900, 7,500 |
| median in the sixth second after it, ms | 175, 162, 161 | 101, 86, 118 |
| p99 in that second | 5,901, 5,842, 744 | 348, 289, 414 |
| gave up | 67,138, 63,295, 59,411 | 63,971, 55,273, 71,628 |
| **Clients that just resend** | | |
| commits a second in the surge, about | 7,100, 7,100, 6,900 | 8,100, 6,600, 7,300 |
| median in the sixth second after it, ms | 3,055, 4,129, 4,377 | 492, 1,882, 1,745 |
| gave up, of those who came after it | 492, 2,812, 2,727 | 11, 72, 112 |
| gave up, of those who came in it | 50,515, 67,154, 78,627 | 61,693, 79,960, 81,116 |

**The goal is missed.** Sales hold during the surge, but waits are usual only 11 to 13 s after it, once its crowd has run out of patience. Meanwhile sales can fall to 70 or 80% of the best. In two of the three pairs with resends the generator ran over a second late.
A surge of 8 s leaves more buyers than the spare capacity serves in 20 s, so there is a queue for as long as they wait. Usual waits would need a queue so short that batches shrink, and that costs sales.

`retries-outlast-the-surge.py` needs six cores, and was not run. Nor was the search for collapses.

**A lead that gave no verdict.** First tries were allowed the limit plus the places that resends hold, for bursts: `first_tries < limit + resends` in `crates/api/src/channel/window.rs`.
In three pairs the sixth second's medians were 4,189, 900 and 3,460 ms, against 6,711, 451 and 4,891. That is noise, so it was left out.

**Power cuts.** With 3,500 buyers a second, every node was killed, lost its witness, and was started 4 s later. The first three runs of the later build also had that lead, and [cancelling in bulk](../cancelling-in-bulk.md).

| | gave up, with the share of the CPU time that the host withheld |
|---|---|
| before | 13,247 (24%), 43 (12%), 1,542 (18%), 52 (3%), 66 (0%) |
| after | 9,174 (20%), 8,115 (27%), 3,907 (6%), 20 (8%), 4 (3%), 3,636 (6%) |

The last run shows why. It sold 5,200 a second until its crowd was paced, and then 4,200 for six seconds while buyers waited and gave up. We infer that the client took the crowd for hopeless, since at that rate it would have lasted just over 13 s.
It then sold a fifth less, which made that true.

**Fix.** A crowd is now hopeless only if it would last 1.75 times as long as its calls can wait, where it was 1.3. Any other keeps its share, as before these changes. The surges above left crowds of about twice that time.
The figure lies between those two scenes. It has the client's own tests, and has not been run on real processes.
