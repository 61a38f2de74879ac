# Clearing a crowd

The pace and the rescue below have [since been replaced](serving-a-backlog.md).

**Problem.** After a burst, newcomers waited for seconds although [the client's backlog](a-window-for-each-client.md) lets them overtake. In [the search](searching-for-collapses.md),
each second's p99 fell by one second a second, so some newcomers were waiting for the end of the crowd. We found four causes.

1. A call was new for 250 ms. One that missed its turn by a hiccup went behind the whole crowd.
2. Old calls filled half of the window for as long as the crowd lasted, which is 125 ms of queue on average and a p99 over 250. Newcomers are steered to the group
   with the shortest backlog, so the other groups saw none, and filled their whole windows. Where a call takes over 125 ms, old calls were starved instead.
3. Reads and commits stood in one line. On seed 2 a seat map costs many times a checkout, and the crowd's reads kept one partition's queue at the 250 ms at which it sheds.
4. Old calls keep a contended key's queue full. That was cured in the decision leader: [bursts-clear-slowly](bugs/bursts-clear-slowly.md).

**Decision** (`crates/client/src/backlog.rs`). The second rule has [since been mended](#allowing-for-the-time-that-a-call-takes).

- A call is new until a windowful of later calls waits too.
- Old calls may fill the window until 3 s after the most calls waited. Then they hold an eighth of it, however many new calls are out. That is judged over the whole client, with the calls that were turned away.
- Reads wait apart. They have an eighth of the window while commits wait, and their slow pace is an eighth of the commits'.

**The price.** Newcomers wait longer in those 3 s than they did. A crowd that outlasts those 3 s holds what the cluster answers in 30 ms. By calculation, it then clears at half of the capacity where a call takes 60 ms. That was not measured.

## The search

One run in each cell, on six cores. Cells are the seconds until the p99 stayed within 250 ms, and the burst's buyers who gave up. "Never" is not within the run's 9 s.
The first two columns are from an idle machine. The others are from cores of their own on a very busy one, whose speed varied by a factor of two. The variants were throwaway builds.

| seed | before | A | B | C, kept | D |
|--:|---|---|---|---|---|
| 1 | 0; 0 | 0; 0 | | 2; 0 | 2; 0 |
| 2 | never; 15,225 | never; 18,666 | never; 21,316 | 4; 0 | never; 0 |
| 3 | never; 29,068 | 3; 0 | | 4; 7,938 | 3; 82,016 |
| 4 | never; 76 | 7; 0 | never; 461 | never; 613 | never; 3,105 |
| 5 | 0; 0 | 0; 0 | | | |
| 6 | 6; 15 | 7; 59 | | | |
| 7 | 4; 42 | 4; 80 | | | |
| 8 | 5; 0 | 6; 0, and an election | | | |

- **A** has the first rule. Old calls fill the whole window for 3 s, and then go while a quarter is taken, or while they hold under an eighth.
- **B** has only the eighth, and counts the calls that were turned away.
- **C** adds the reads' own line. On seed 2 that took commits in the burst from 5,700 to 7,300 a second to 13,800.
- **D** is C with half of the window, not all, in those 3 s ([patch](clearing-a-crowd-half-window.patch)). More gave up, though the machine was busier still.

On `e1b6e533`, which has C, one more run of seed 2 gave 3; 0, and of seed 3 gave 4; 44,291. The script of `retries-outlast-the-surge` passed narrowly, with 7,998 sales a second against 8,759 before the surge.

## The surge on one machine: still missed

`surge.toml` on `brambleway`, on 32 cores, with 2 million accounts and phases of 3, 4, 8, 5 and 7 s. The builds took turns, and every audit passed. The host withheld much CPU time in the first pair.

| | commits a second in the surge | gave up: came in it | came after it | median in the 5 s after it, ms | elections |
|---|--:|--:|--:|--:|--:|
| `373faa13` | 67,000, 121,000, 125,000 | 1,443,086, 723,561, 591,019 | 53,245, 405, 134 | 236 to 604, 209 to 264, 193 to 242 | 2, 0, 1 |
| C | 108,000, 127,000, 128,000 | 869,038, 534,919, 535,732 | 12,132, 1,596, 990 | 346 to 452, 218 to 530, 203 to 503 | 0, 0, 0 |

Neither had its usual p99 within 5 s. C's throughput is within the noise, and its whole window doubled the wait of those who came just after the surge. D was meant to mend that, and was not run here.

No order of service can meet this goal at that rate. The surge brings 250,000 a second for 8 s, and then 83,000, and a buyer waits for 10 s. So nobody gives up only if 8 × (250,000 − rate) is under
10 × (rate − 83,000), which takes 157,000 a second. The servers used 21 of their 24 cores, at 170 µs a commit. In the surge, `decide` had a p99 of 1 to 2 s with all eleven groups open. We did not find why.

In an earlier pair, the old client had 99,000 commits a second and A had 130,000. With A kept to four groups it was 114,000, each leader's thread was full, and `decide` had a p99 of 459 ms.

## Twice the capacity

`small`, with all nodes on two cores and the generator on four, and `peak.toml`'s mix. Commits a second by the nodes' counters, in three periods of 4 s, with no audit. These are from the busy machine.

| clients | offered what it can just carry | offered about twice that |
|---|--:|--:|
| 2 that keep their windows (idle machine, audited) | 14,200 of 18,000 | 16,400 of 40,000 |
| 20 a thread that just retry | 11,500, 11,500, 9,000 | 11,800, 5,500, 6,300; 10,900, 10,500, 8,000; 9,200, 10,300, 10,800 |
| 4 a thread, over HTTP | 8,100, 7,200, 7,800 | 6,800, 6,400, 7,500; 5,700, 5,400, 5,500; 9,100, 6,200, 5,600 |

So only the first meets 90%. The others keep about 70 to 95%, and their generator was itself at its limit. Each buyer who is not served asks ten times, so the nodes turn away 150,000 calls a second.
The profile is flat, and most of it is the cost of waking for a connection: 80 clients that keep their windows also get only 12,000, where two get 18,000 there.

**A design that lost: longer pauses** ([patch](clearing-a-crowd-longer-pauses.patch)). A connection with any excess in the last second was served every 50 ms, not for 20 ms after each excess.
At twice the capacity it did better: 11,300, 13,300 and 12,900 commits a second for clients that retry, and 7,200 to 7,400 over HTTP. Later runs ranged from 8,000 to 20,000 with the machine's load.
But it failed the script of [retries-outlast-the-surge](bugs/retries-outlast-the-surge.md) in both runs, far worse than any build before: under 200 sales a second just after the surge,
and 2,378 and 1,005 from 20 s on. A run without it, beside the second, reached no verdict. We suspect that a paused socket could not carry that larger crowd, so calls arrived after their
callers had left. **A count of commits does not show that: count the buyers who heard.** A pause that shortens as more is read is the next thing to try.

## Allowing for the time that a call takes

A model in `crates/client/src/driver/tests.rs` runs the real client and the real windows. Its coordinator serves 27,000 calls a second, as one of the 54 machines' groups did. New calls come at 7,000 a second, and a crowd of 84,000 takes 4.2 s at best.

| a call takes, ms | C: cleared in, s | C: newcomers' median, ms | now: cleared in | now: newcomers' median |
|--:|--:|--:|--:|--:|
| 5 | 4.2 | 250 | 4.2 | 130 |
| 30 | 4.2 | 250 | 4.2 | 155 |
| 60 | 4.7 | 250 | 4.3 | 185 |
| 90 | 5.5 | 250 | 4.3 | 215 |
| 150 | 7.3 | 250 | 4.4 | 250 |
| 200 | 13.7 | 229 | 5.6 | 229 |

The client now learns how long a call *usually* takes, while nothing waits (`crates/client/src/pace.rs`). For 3 s, old calls go while all that is out is under that time's worth and 125 ms more. After that they hold that time's worth and 30 ms more.

**A version that lost.** We first took those parts of the crowd's largest window, and gave reads an eighth of them. The last two columns are of that version. It failed seed 2 in two runs of two, where `d786d35b` recovered in 4 s between them.
The largest window had been earned by cheap commits, and what was left was costly reads. So the part is again of the window when pacing began, and reads have what they had under C.

**The power cut on 54 machines** is not explained by C: the model makes it a tenth slower there. In each of the outage's first five seconds about one buyer in eleven gave up, while the median waited 6 to 8 s. That looks like one slow group.
The run had 28,779 aborts as `busy`, which fits [a log that had gone over its cliff](more-load-fewer-sales.md), and one coordinator led two groups for the first second. We could not tell which mattered.

## The other clients

The Go, TypeScript and Java clients served a crowd newest first, so after an outage those with the least time left went last. Their old calls now go oldest first, behind the new ones, and reads get one turn in eight while commits wait.
They do not pace a crowd, so their newcomers wait about 250 ms until it is gone. That was tested for order, and not timed. Python's client is unchanged: a call's time starts only with its turn, so nobody runs out of it in the queue.

## Rescuing a crowd

**A wrong claim.** We wrote above that no order of service can meet the surge's goal under 157,000 a second. That holds only while newcomers always go first. In order of arrival, 112,000 would do, but
everybody would then wait for seconds until the crowd was gone.

**Decision.** Once a crowd has shrunk for 200 ms, the client foresees its end. If that is beyond seven tenths of its calls' time, the oldest go first until 3 s after its peak (`crates/client/src/pace.rs`).
The newcomers of those seconds take their places, with all their time before them. By calculation that lowers the rate needed to about 148,000. There is no rescue if under an eighth of the capacity is spare.
A later rescue would save more buyers, but break the promise of usual waits within 5 s.

`small` on two cores had 8,000 buyers a second, and a surge of 8 s. The generators took turns before the same nodes, without audits. The cores' speed varied far more than the gain, so each cell has
the commits a second in the surge and the 5 s after it, and then those who gave up.

| surge | newcomers always first | with the rescue |
|--:|---|---|
| 27,000 | 17,823: 0. 17,621: 4,524. 15,023: 23,046 | 17,755: 204. 17,748: 16. 17,510: 521 |
| 30,000 | 19,401: 2. 17,477: 21,653. 15,812: 41,387 | 18,032: 7,947. 17,860: 11,090. 16,557: 26,205 |
| 33,000, and 11,000 around it | 15,164: 101,879. 13,760: 127,613. 12,885: 137,294 | 17,437: 56,158. 15,192: 96,917. 14,708: 89,412 |

At like rates it saves about 5,000, or 2% of the surge's buyers. **The price** is seconds of waiting for those newcomers. And where the old order only just served all, a few can now give up,
probably buyers who read first and so wait twice. `surge.toml` itself was not run for this.

## A design that lost: sharing a crowd by the groups' speeds

`surge.toml` ran at half its rates on 16 quiet cores, 12 of them the servers'. It had a million accounts, its data in memory, and phases of 3, 6, 8, 5 and 10 s.
Some groups then committed 7,000 a second and others 23,000. About one buyer in twelve gave up in most seconds of the surge, even early ones that the rescue should have reached.
New ids go to the group with the fewest calls outstanding, so we took the slow groups' backlogs to last three times as long.

[A patch](clearing-a-crowd-by-speed.patch) makes each backlog proportional to its window. In the client's model, with groups that serve 4 and 11 calls a millisecond, nobody then ran out of time, against 9,625. On real nodes it did worse:

| in this order | commits a second in the surge | gave up | seconds until the p99 was within 250 ms |
|---|--:|--:|--:|
| `a1c49abf` | 74,410 | 60,557 | 8 |
| by speed | 70,621 | 66,182 | 10 |
| by count, in the same build | 73,266 | 49,448 | 8 |
| by speed | about 67,000 | 113,413 | |

The last was stopped before its report, and the others' audits passed. In both runs by speed, one of the first two groups got almost nothing from about the third second on.
We did not find why. A window follows what its group was given as well as what it can do, so a small one may keep itself small.

**The goal is still missed.** Nobody would give up at about 74,000 a second if the crowd were shared perfectly, so there is no slack. The servers' cores were full, at about 135 µs a commit.
