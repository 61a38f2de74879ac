# A fixed number of decision groups

**Problem.** Groups [opened by load](open-groups.md), and slowness passed for load. A slow commit opened more groups, whose syncs kept commits slow, so [one collapse](bugs/slow-commits-keep-all-groups-open.md) and [another](bugs/overload-outlasts-a-pause-on-a-slow-disk.md) outlasted their cause.
And to have groups to open, every cluster of twelve had eleven, all of which an application's own ids keep busy. At the peak on one machine of 32 cores, with such ids, release 0.4 had these medians and p99s in ms, in turns:

| | first | second | third |
|---|--:|--:|--:|
| Eleven groups | 108; 1,431 | 75; 340 | 299; 100,099 gave up |
| Three | 40; 133 | 31; 138 | 30; 110 |

**Decision.** The count that coordinators name is a function of the layout (`crates/model/src/open_groups.rs`), and `init` makes no more groups than that.
[The other design](fixed-groups-mended.patch) keeps opening by load, and mends it.

| the coordinators' machines | `init` makes | an earlier cluster opens |
|---|--:|--:|
| One | 2 | 2 |
| Three to seven, with one each | One fewer than machines, as before | All |
| Twelve, with groups of twelve | 6 | All 11 |
| Twelve, with groups of three or five | 11, as before | All |
| Fewer than the coordinators | As for that many machines, or enough that each is in a group | As many as for that many machines |

`groups grow` opens every group, wherever it is. Otherwise it could do nothing for steered ids on shared machines, and one very large machine could never use more than two.
Gone are the leaders' requests for groups, the meter of a thread's capacity, the gateways' doubt, and the Rust client's spill and its extra group for two with one leader.

## How many on one machine

`peak.toml --time-scale 0.3` with a million accounts, on 32 quiet cores, on the earlier code and unaudited. Each cell is a run's median, and its p99 for winners and for losers, in ms.

| groups | own ids | syncs a second | µs a checkout | steered ids |
|---|---|--:|--:|---|
| Two | 29; 52; 102 and 28; 70; 103 | 11,900 | 185 | Medians of 29 and 22, with other switches in those runs |
| Three | 37; 132; 175 and 33; 81; 117 | 15,000 | 212 | Medians of 30 and 27, likewise |
| Eleven, opened by load | 220; 885; 1,028, and three gave up, with 5% stolen by the host | | | 47; 400; 451, in three groups |

**Wrong guess: three.** [An earlier measurement](open-groups.md#why-all-eleven-stayed-open) had two at twice the median of three. In the simulator's scenes with a slow disk, three also lose: medians of 169 and 93 ms, against 131 and 66.

**The ceiling is about the same.** In steps from 100,000 to 173,000 buyers a second, one run each, three groups committed 116,000 to 118,000 a second with 1% stolen.
Two committed 80,000 to 97,000 with 6% stolen, and eleven opened by load 80,000 to 104,000 with 15%. The stolen time makes the last two lower bounds. At the peak two leaders' threads are 0.85 busy.
On a quiet host, two then committed 118,000 to 120,000 a second in `surge.toml`. And a group can be added, but none can be removed.

## How many on twelve machines

Coordinators had 4 cores on crowded hosts, with round trips of 4 to 7 ms, and up to half of some machines' time stolen. The runs were unaudited. In the first three rows the ids were kept to so many groups in turns, within one run.

| median, ms | 3 | 6 | 11 |
|---|--:|--:|--:|
| The peak | 846, and 206,000 gave up | 163 | 198 |
| A calmer run of it | | 133, with a p99 of 467 | 144, with 1,445 |
| Beside an archiver | | 142 | 180 |
| Clusters of that many groups, own ids, 10,000 a second | | 78, with 19,000 syncs a second | 78, with 35,000 |
| The same at 40,000, 83,000 and 105,000 | | 131, 183, 259 | 124, 185, 231 |
| The most commits a second in that ladder, one run each | | 132,000 | 110,000 |

One such leader carries about 20,000 a second. With six, the other machines follow without a leader's long turns. **Not measured:** quick hosts, where eleven may still have the higher ceiling, and any other number of machines.
Narrow groups keep one for each machine, which [raised their ceiling](decision-groups.md#on-machines-of-their-own) by half over four.

## The other design

The patch keeps opening by load, without the doubt or the spill, and opens nothing while the machine is strained. It was run once for each kind of id at the peak on 32 cores, and audited. The host was crowded.

| | median; p99s | stolen |
|---|---|--:|
| Mended, steered ids | 209; 997; 1,119 | 16% |
| Two fixed groups, steered ids | 220; 1,167; 1,248 | 14% |
| Mended, own ids | 279; 4,637; 5,163 | 7% |

One machine at the peak is always strained, so with steered ids it is two fixed groups with more code. With own ids it still has eleven busy groups. Its switch `RELIEVE`, which lets a full thread open one more, was not run, and neither were its tests.

## What clusters that have eleven lose

| | |
|---|---|
| Own ids on one machine | They keep all eleven busy, as before: a median of 220 ms where a new cluster has 29. Only a restore into a new cluster cures that. |
| Steered ids on one machine | They keep to two, so nothing is lost up to the peak. Beyond it no third opens, and `groups grow 12` would open all. The nine idle groups cost [about 0.3 of a core](threads-for-the-groups.md#eleven-groups). |
| Steered ids on twelve machines | All eleven are open at every load. At the peak nearly all were before, and six would have medians 8 to 21% shorter. At a light load two were open, so there are more syncs now: up to the 35,000 a second of own ids above. No coordinator is spare for reads. |
| A cluster on shared machines that has been grown | All its groups are open now, so steered ids cost what own ids do. |

They were not held to six on twelve machines, because that might lower a ceiling which an operator has measured and relies on.

## When a leader stops

The doubt never made anybody leave a silent group. It only spread new ids over all the groups, from 100 ms after the silence began until the directory or the client had noticed. But the election is over in about 300 ms.
Twelve coordinators on one noisy machine took 300 commits a second, and the first group's leader was paused. These are the commits begun afterwards that took over 100 ms, in three runs each, in turns:

| | eleven groups, with the doubt | two, without |
|---|---|---|
| Ids made by the server, through the other eleven | 21, 24, 35 | 33, 25, 31 |
| The longest of them, ms | 263 to 296 | 267 to 296 |
| The Go client | 44, 56, 42 | 45, 47, 55 |
| The longest of them, ms | 313 to 350 | 328 to 390 |

A leader that was killed held up none of the server's ids so long, in either build. The Java and TypeScript clients choose as the Go client does, and were not run.
Where an election takes longer, the server's ids leave the group after 0.8 s, as before. Until then it gets half of them on one machine, where it got an eleventh for the last 0.6 s. Timers never heeded the doubt.

## Reads need spares

The Rust client sent [some reads](a-flood-of-reads.md) to the leaders of groups that were not open, and a new cluster has none. A spare is now any coordinator that leads neither an open group nor the catalog, in a zone that has a leader.
At the peak on 32 cores with two groups, a switch was dealt for each of 82 seconds. These are changes against sending all reads through the leaders, each with a standard error of 3 to 5 points:

| | buyers' p99 | coordinators' CPU |
|---|--:|--:|
| Keys to one spare | −20% | +9% |
| **All reads to one spare** | **−25%** | **+12%** |
| Keys to one, and scans to another | −17% | +17% |

So every read goes to one spare, and to further ones only when that has 64 out. [The first version](spares-for-keys-only.patch) kept scans with the waves, up to two for each commit.
One audited pair of whole runs on 32 quiet cores follows. The second of each also has a new backlog in the client, so the gain is not the spares' alone.

| median; p99 of winners, losers and reads; µs | through the leaders | through spares |
|---|---|---|
| `peak.toml` | 32; 239, 350, 200; 212, with a slow spell | 32; 71, 101, 41; 210 |
| `doors-open.toml` | 49; 92, 126, 68; 155 | 50; 85, 116, 50; 167 |

On eight crowded cores, with 3,000 buyers and 10,000 seat maps a second, the first version took 6% off the leaders' threads, but buyers' medians were 21 and 24 ms against 20 and 17 with no spare. So where cores are short, a spare may cost a little.
Where every coordinator leads, as in the default six, reads go to the leader that takes new ids. A flood of them then shares the commits' windows, as before it did only while all groups were open. That was not measured.
