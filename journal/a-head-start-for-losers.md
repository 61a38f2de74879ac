# A head start for losers, and what else the coordinators were tried for

**Problem.** Between [slow spells](slow-spells-of-the-host.md), the peak's p99 is about 84 ms, and the goal is 50. Interactive buyers who lose set it, since they commit twice.
We also suspected that `62fbd677` cost more CPU than `fbcdbcc8`. **Nothing on this page was kept.**

## Two false leads

- **There was no regression.** In three turns of half a peak, on a quiet machine, `710a353a` took 201, 204 and 201 µs a checkout, and `fbcdbcc8` 218, 205 and 203.
- **A loser's first commit is no slower than any other.** Its 42 ms had been timed around the function that also sleeps the workload's 10. Nor does it meet the winner's intent as a rule, since the buyer has thought for 200 ms.

## The idea

A tick's entry waits for its parcel, and so leaves at about the time of the next wave. A refusal needs no parcel. If it were found before its own wave, it could join the entry of the tick before.
So an interactive commit's riskiest branch goes at once and alone, and its refusal has a batch of timestamps at once. The early write takes other branches along, and their aborts must still share one round.

The simulator's peak now has interactive buyers. Each row is one run of half a second, and waits are means in ms.

```sh
cargo run --profile sim -p ledgerline-sim --example waits -- 82000 2400 2 150 12 1
```

| | to hear `conflict` | an interactive winner | a plain one | coordinators' packets |
|---|--:|--:|--:|--:|
| As it is | 23.2 | 22.4 | 21.8 | 31,200 |
| All its branches go at once | 22.3 | 21.7 | 21.7 | 39,400 |
| And a refusal's batch | 18.2 | 20.1 | 21.9 | 40,300 |
| The riskiest goes at once | 21.6 | 22.2 | 21.6 | 37,500 |
| And a refusal's batch | 17.4 | 22.5 | 21.6 | 38,100 |
| And one round in a tick | 16.8 | 21.9 | 21.2 | 34,000 |
| [Finished](a-head-start-for-losers.patch), with bounds and tests | 18.0 | 21.9 | 21.4 | 34,900 |

That promised 11 ms off the p99.

## The real peak

[The switches](a-head-start-for-losers-switches.patch) were dealt anew for each second, as in [an earlier trial](tuning-the-peak.md#how-it-was-measured): four runs on 32 cores, with three million accounts and no audit.
In one of them the host took a fifth of the cores, and buyers gave up. Figures are changes in %. The standard error is about 2 for the median, 1 for the p99 and 0.3 for the coordinators' CPU.

| change | median | p99 | coordinators' CPU | stores' CPU | verdict |
|---|--:|--:|--:|--:|---|
| All branches at once | +6 | +1 | +1 | +3 | |
| And a refusal's batch | +4 | 0 | +1 | +3 | |
| The riskiest at once | −1 | −2 | 0 | +1 | |
| And a refusal's batch | +3 | 0 | +1 | +2 | |
| One round in a tick for aborts | −2 | −2 | 0 | 0 | Four seconds in five had early branches, so it may only have undone their harm. |
| LZ4 for entries that have only heads | +1 | 0 | −1 | 0 | It writes 1% more. |
| A gateway without commits asks for timestamps every 2.5 ms, not 1 | −1 | 0 | −2 | 0 | A caller who reads in a row would get 400 answers a second. |
| *A third group is busy* | +3 | +3 | +11 | +10 | |

**The head start gained nothing, and we do not know why.** The trial did not time interactive buyers apart. One guess is that plain losers take over the tail: the p99 without interactive buyers' two commits was 75, beside 87.
Those meet the winner's intent, begin again, and wait for two more waves. Another is that the real leaders' threads are 0.86 busy, and the simulator's 0.27 on average, so a short step is not short there.

**A third group, once open, stays.** It never opened by itself in the three quiet runs, so one run forced it. The busiest leaders' metered work then fell only from 0.90 to 0.79, and their threads from 0.75 to 0.71.
A rule that closed groups as far as would leave 0.95, in place of 0.65, therefore closed none. It would have to try two and see.

## Where the coordinators' 9.3 cores go

From one of the quiet runs. The two leaders are apart from the other ten, of which two serve the catalog and the reads.

| cores, and the kernel's share | two leaders | the other ten |
|---|--:|--:|
| Core threads | 1.71, 20% | 3.66, 32% |
| The API | 1.31, 22% | 0.37, 47% |
| Logs | 0.11, 76% | 0.86, 75% |
| Couriers | 0.39, 96% | |
| Packing | 0.35, 3% | |
| Flushes | 0.06 | 0.31 |

Beside the kernel and copying, no function has over 3% of a leader's core thread, or over 5% of its API's. A follower has two costs that could go, of about 1% of the coordinators' CPU each (estimated):

- **It indexes its feeds**, which only a leader asks. That takes up to 6% of its thread, so shards must be keeping feeds beyond the 1,024 commits that may go unindexed. A longer lag [makes a new leader's first answers slow](small-savings.md).
- **It unpacks an entry twice** if the notary asks before the entry is applied. That was 2% of the thread on a crowded machine.
