# The check of the promises, on `2d603e10`

An independent check ran `repeat.sh quick`, `repeat.sh change` and then run 17 of `full`, each once and unchanged, on a release build.
They had 16 cores of a machine of 32, and left six of those idle on average. CI had the other cores, and shared the disk.
Other work could also use four of the 16 during the surface cases and the first two minutes of run 21.

**No run found a wrong answer, a lost commit or a crash. Runs 21 and 22 failed on waits, so `quick` exits with 1. None of their waits is new since `f7c2f21`. Run 17 failed on [one that is](#the-new-wait-a-decision-group-that-fails-as-a-merge-commits).**

| run | settings | faults | calls | commits | planted and caught | exit |
|---|---|--:|--:|--:|--:|--:|
| surface | no load | | 611 cases | | | 0 |
| 21 | `RATE=0.2 REPLICAS=3` | 34 | 2,350,647 | 377,528 | 47 of 47 | 1 |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 14 | 2,099,040 | 249,680 | 47 of 47 | 1 |
| 24 | `RATE=0.1 REPLICAS=3 CHANGE=true` | 10 | 1,543,691 | 223,340 | 68 of 68 | 0 |
| 17 | `RATE=0.2 REPLICAS=3 CHANGE=true`, `reshape:*` | 15 | 1,979,291 | 343,116 | 68 of 68 | 1 |

The calls and commits are the recorded ones. Beside them the background load bought 16,000 a second at `RATE=0.2`.
**`peak`, `grow` and the rest of `full` were not run**, so this says nothing about the full peak.

## The waits of `quick`

Each lasted about as long as its fault. The last column is from [the same runs on the nodes of `f7c2f21`](fault-tests.md#the-latest-results).

| run | fault | failed checks | longest | known issue | on `f7c2f21` |
|---|---|---|--:|---|---|
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s`, all three `literal-*` | 10.9 s | [A group and a leader fail together](../bugs/group-and-leader-fail-together.md) | The same |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*` | 10.8 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md) | The same |
| 22 | `literal:three-coordinators` | `literal-outcome-5s`, `literal-lock-age-5s` | 11.2 s | The same | The same |
| 21 | `literal:power-but-a-store` | `literal-outcome-5s`, `literal-unlock-5s` | 10.7 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md) | The same |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, two `literal-*` | 20.0 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md) | The same |

- One wait is gone. `literal:one-down+one-rebooted` took 2.0 s, where `f7c2f21` waited for as long as the fault lasted.
- `resumes` held in run 21, where 84,529 buyers gave up. So its failure [on `cb80d13`](promises-after-the-release.md), on a crowded machine, did not recur.
- Of their other faults, the nearest to the limit was `trap-old:decision`, with 4.5 s counted literally.

## Healing, splits, backups, the feed and timers

In run 24 groups were whole again 47 and 34 s after machines were destroyed. The slowest split or merge took 18 s, and the latest timer 4.4 s.
The feed's 4,430 cases held, as did 167,273 about the data and 91,559 about the ids of a restored backup and archive.

It passed, but **nothing was committed for 8.1 s, and 8,448 buyers gave up**. Every leader was paused for 8 s while two machines were destroyed and not yet replaced.
That took the majority of one shard and of three decision groups, so no check counts the time. The other shards had their majorities, and still nothing was sold.
This fits `group-and-leader-fail-together`, but the logs were not read to confirm it.

## The new wait: a decision group that fails as a merge commits

Run 17 failed `takeover-5s`, `resend-5s` and all three `literal-*`, for up to 13.9 s, and only in `reshape:seats&closed:seats`. `f7c2f21` has no merges, and no known issue names this.

| seconds | what the logs and the history show |
|--:|---|
| 0 | The merge of `seats-6` and `seats-4` into `seats-7` is committed. |
| 0.08 | Two coordinators are killed, and three decision groups lose their majority. Sales fall from 16,000 a second to about 2,000. |
| 0.8 to 1.8 | The catalog closes those groups. |
| 3.2 | The leader of `seats-5` is killed, and another leads at once. |
| 15.8 | The three groups have leaders again. |
| 16.2 | The merge is done. 155,442 buyers give up in all. |

So the new shard seems to wait for every decision group before it first serves, closed or not, as a new leader does in `group-and-leader-fail-together`. No shard's leader need fail for that.
It breaks N36 and N37. It has been [fixed since](../a-leaders-farewell.md). This run's timing differs each time:

```sh
ONCE=true RATE=0.2 REPLICAS=3 CHANGE=true FAULTS='^reshape' testing/promises/run.sh ledgerline 1500 17
```

In the same run the catalog's replicas never stood at one index at the end, so their digests were not compared.

## Trials beforehand

These tried the scripts, on crowded cores, with `RATE` at 0.01 or less. "A later build" is a working copy from shortly before `2f6e736c`.

| build | run | result |
|---|---|---|
| `04af4c3d` | surface 1 to 34 | **Case 11 failed**: the peer port hung up on a stranger without a TLS alert, in 1,500 of 1,500 further tries. `f7c2f21` sent one every time, as does a build from after `54575b0c`, which fixed it. |
| `04af4c3d` | surface 35 | **Failed**, as it should: a restore took a date before the archive, and a prune removed others' files. Both had been fixed since. |
| A debug build with resumable export | surface 1 to 37 | Passed. Cases 36 and 37 have not been tried on a build with a known bug. |
| `04af4c3d` | seed 1, `SHAPE=small`, 6 faults | Passed, with 7,661 commits. |
| `04af4c3d` | seed 1, `SHAPE=small CHANGE=true` | Stopped by hand, unjudged. With three coordinators, `closed:seats` stops every group, and the recorder looks for ever for one that is up. |
| A later build | seed 2, run 24's faults | Passed, with 48,808 commits. |
| The same | seed 3, run 21's faults | Failed the same checks as run 21, in the same faults, with 78,224 commits. |
| The same | seed 4, run 22's faults | Failed as run 22, with 45,208 commits, **and one wait more**. See below. |

With seed 4, `literal:three-coordinators` also failed `resend-5s`, for 11.1 s, and `literal-unlock-5s`. The first had not been seen in that fault on `f7c2f21`.
Four shards' leaders, short of CPU, handed over in the half second before the coordinators died. Reads of orders, and half of the checkouts whose own group was up, then failed until those were back.
So `group-and-leader-fail-together` seems to need no leader to fail: a handover at that moment is enough.

The first draft of case 37 was wrong. It measured the export's progress at the top of its folder only, and so killed it just after the file had appeared.
That showed a small fault: killed then, `export` leaves `FILE.unfinished-export` behind, and the same command exits with 1 although the file is whole.
