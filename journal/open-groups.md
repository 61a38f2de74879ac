# Opening only the decision groups that the load needs

This has been replaced by [a fixed number of groups](a-fixed-number-of-groups.md).

**Problem.** `brambleway` has eleven decision groups, and new ids were spread over all of them. Each busy group sends a wave to fifty shards and syncs on five disks,
however few commits it carries. The servers used 8.8 cores at 10,000 checkouts a second, and 11.5 at 41,000. A prototype whose client kept to three groups saved a tenth
of the CPU at 20,000 a second and halved the p99, but the peak needs four or five.

**Decision.** Coordinators name a count, and new ids go to the first so many healthy groups.

| question | choice | what else was considered |
|---|---|---|
| Who sets the count? | Each leader works out what its load needs and tells every coordinator. The highest request of the last two seconds counts, so all agree and one leader can raise it at once. | The catalog's leader could, at the cost of a hop and of a failover. Clients cannot, since none sees the whole load. |
| A count or a list? | A count. A client already knows which leaders are silent or slow for it, and the next group takes such a one's place with no word from anybody. | A list would wait for the coordinators to notice. |
| What is load? | The highest of the thread's metered work, the feeds' bytes, the attempts under way, and a shut window of the group's own log. | CPU time: see below. |
| Hysteresis | Open above 80%, double at 95%, and close only as far as leaves 65%. These are guesses. | |
| A surge | The Rust client passes over a group whose window is full, before any coordinator has measured anything. Others follow at their next probe. | |
| A failed leader | At least two groups are open, and the Rust client takes the one with fewer calls out. A gateway that has had no response from a group for 100 ms names all groups. | |

**A wrong guess: CPU time measures load.** The first version used the core thread's CPU time, less its queueing for a core. At the peak it opened all eleven groups and
kept them open: with eleven, the first leader's load was still 0.82 to 0.95 in all twelve runs. A thread with time to spare takes smaller turns. `peak.toml` on `brambleway` with
`--accounts 1000000 --time-scale 0.15`, on 32 cores, in turns, with clean audits:

| | µs | median, ms | p99 bought, ms |
|---|--:|--:|--:|
| Every group open | 274, 236, 249 | 65, 44, 48 | 201, 124, 124 |
| Opened by CPU time | 252, 240, 248 | 49, 40, 36 | 122, 97, 81 |

The work meter charges for transactions and not for turns, so it falls as groups are added. It knows nothing of the machine, so a leader lowers its own capacity whenever it
has spent half of a period in long turns (`crates/coordinator/src/shared/thread_load.rs`).

**What it gains, and that it often opens too many.** The commits before and after, both with waves on a tick, on 32 cores, in turns, with
`--accounts 1000000 --time-scale 0.2` and clean audits. The later one also has [the feeds' index on demand](small-savings.md). Groups were counted once, in mid-run.

| | groups in use | µs | bytes | median, ms | p99 bought | p99 refused |
|---|--:|--:|--:|--:|--:|--:|
| Before | 11, 11, 11 | 273, 244, 245 | 8,514, 8,415, 8,510 | 39, 29, 42 | 141, 71, 118 | 193, 107, 172 |
| After | 6, 11, 11 | 240, 244, 240 | 7,917, 8,494, 8,473 | 17, 28, 33 | 36, 70, 84 | 65, 105, 125 |

So at the peak it worked in one run of three, and the other two are within the noise. The cause was not found. One suspect is that the ramp, two seconds in these runs,
overloads the first leaders, whose capacity then takes longer than the run to recover. Another is that eleven groups close only if no leader passes 59% in any period for two
seconds. The next step is to log each part of the load at the peak. Under a light load it does work: at 4,000 a second, two groups of five took every commit.

**The price.** The Go, TypeScript and Java clients and the server draw evenly among the open groups. They leave a failed leader no later than before, but until then it gets up
to half of their new ids, where it got an eleventh. The failure of any other leader now costs them nothing. The Python client's own ids still go to every group that has a leader.

[The rules have changed since](threads-for-the-groups.md#eleven-groups), for groups of twelve.

## Why all eleven stayed open

Each part of the load was then logged, at 0.6 of the peak on 12 cores. The first leader used 20 to 25% of a core, yet spent most of each period in "long turns": a turn that sends a
wave takes 3 ms of CPU, it waits for a core in between its writes, and its whole length was counted. The capacity fell from 0.4 to its least, 0.025, in 1.6 s. Each new group
crowded the machine further, so nothing ever closed. A shut window of the log, seen at one instant by any of eleven leaders, also doubled the count.

Now only CPU time counts, in turns that are longer than a tick, and a full queue counts only if it is full at the ends of three periods in a row. The peak then had five groups, five and
all eleven, two seconds after a ramp of five, and six and seven in later runs. That is still too many: [three are best](frames.md). So a leader is trusted with 0.75 of its time in metered work, not 0.4.

**A machine that is overloaded as a whole still ends up using many groups.** The Rust client's surge now spills over at most as many groups again as are open. At 0.6 of the peak on 12 cores,
in turns, that gave 43,700 and 39,100 commits a second, against 37,900 and 39,100, which proves nothing. The later groups were busy in both. Clients also leave a leader that lags behind the idle ones,
and a gateway names all groups while one is silent for 100 ms. Which of these it was is not known.

## Only load that lasts, and that more groups would relieve

Reading the code showed five ways in which trouble opened groups, each of which adds to the trouble where cores are short. They were changed together, and not timed apart.

| was | is |
|---|---|
| Each period with long turns took a quarter off the capacity, down to a sixteenth, which took 140 s to undo. A thread that waits for a core has long turns too. | Such a period measures the capacity: metered work for each second of CPU. Other threads count only as far as the machine has no core for them. |
| One period of catching up after a pause could double the count. | Any load must last for three periods. |
| The log's window and the attempts also fill behind slow shards and busy cores. | They count only while no other window is shut, and the thread queues for under a fifth of its time. |
| The Rust client took the highest count, so one gateway's doubt woke every group. | It takes the median. |
| It compared busy leaders with idle ones, and so went round all the groups. | An open leader may be as slow as the best open one. |

On twenty cores with a load average of 80, at a quarter of the peak, two or three groups stayed open through waits of six seconds.

The first leaders also followed each other's groups. `init` now gives the first third of the coordinators no seat in those groups or the catalog. Its gain was not measured alone.

**Two groups are too few at the peak.** With less to apply, their leaders' load stayed under 0.8, and the count was two for a third of one run. So a leader is trusted with 0.57 of its time, not 0.75.

[A throwaway patch](open-groups-switches.patch) changed the variant every three seconds, at the full peak on 32 cores, with a clean audit. Each has four seconds, and waits are in ms.
The p99 leaves out interactive buyers.

| | servers' cores | medians | p99s |
|---|--:|---|---|
| Three groups | 12.7 | 13.5, 13.9, 13.3, 13.7 | 31, 31, 31, 31 |
| Two | 11.8 | 24, 39, 18, 17 | 56, 92, 45, 38 |
| Four | 14.2 | 18, 17, 14, 12 | 44, 38, 34, 29 |
| Three, and the entry waits 0.8 of a tick for votes | 12.5 | 16, 17, 14, 14 | 36, 36, 33, 30 |
| Three, and a wave waits 0.3 ms for its reads | 13.1 | 16, 16, 13, 12 | 36, 36, 29, 27 |
| Three, and two urgent messages are worth an early write | 12.8 | 17, 15, 12, 13 | 38, 33, 29, 29 |

None of the last three was kept. A run with shorter ticks, shorter time slices, no bundles and LZ4 was lost: the host took about a third of the cores.

**Longer ticks on a crowded machine lost** (`GAIN` in the patch). With `--own-ids` all eleven groups are busy, and their threads queue for the coordinators' nine cores for 0.6 of the time.
The tick grew with that share, up to four times. On 32 cores, of which the host took 7%, the medians were 90 to 111 ms against 96 to 202, and a fixed double tick gave 131 to 151.
But on twelve cores at 0.3 of the peak they were longer in five pairs of six: 329 to 682 against 237 to 680. The CPU time hardly fell in either, so the waves are not what eleven groups spend it on.
**Such ids are far from their goal of 50 ms on one machine.**
