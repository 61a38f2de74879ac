# Runs of the fault tests, up to `06bf9c3`

What was run, on which commit, and what it found, failures included. [The guarantees](../../docs/guarantees.md) are the
promises under test, and [the testing page](../../docs/testing.md) describes the suites.

## The latest results

The release `f7c2f21` has the nodes of `06bf9c3`. [The results for `714682b`](../../testing/promises/promises.md#results-for-714682b), before the fixes, are kept with the list of promises.

### The final nodes, `06bf9c3`

| check | result |
|---|---|
| `repeat.sh quick`, by an independent check, on 16 cores of a shared machine | No wrong answer, lost commit or panic. Surface passed. **Runs 21 and 22 exit with 1**, on the same checks in the same faults as below: 34 and 14 faults, 3,817,610 calls, 520,971 commits. |
| Simulator: 19,000 fresh routine seeds (102,600 runs), 3,600 of `rush` and 5,100 of `tangle` | One run failed, by [the simulator's own mistake](../corrected-checks/76-who-stays-broken.md). |
| 82 [scripts](../../testing/defects/README.md), eight at a time | All passed, and the three short starred ones ten times in a row. `jam-after-outage`, which needs a quiet machine, was not run. |
| `cargo xtask known-issues`, on 16 cores | The surge passed. `shard-waits-for-unrelated-group` failed, and so did three of the search's four seeds. |
| `testing/soak.py`, 15 minutes | Passed. No node had over 390 MB. |

### On the way to them

| check | result |
|---|---|
| Simulator, about 200,000 fresh routine runs on `04c09f2` and several later commits | **Seven failed.** One led to [a lost sale](../bugs/second-life-wins-an-election.md). Four were late or never answered: [two](../bugs/slightly-slow-reads-keep-leader.md), [one](../bugs/cut-off-leader-stays-in-its-roll-call.md), and [the one](../bugs/slow-reads-swap-leaders.md) of the table further down. Two were [the simulator's mistake](../corrected-checks/74-the-simulators-last-read.md). All are fixed, and kept. So rarer failures are likely to remain. |
| Independent attacks | They found replicas that were all sound with different tables, and coordinators that ignored a restored group for good. They also broke three new fixes, one of which lost an outcome. All of that is fixed. [One wait](../bugs/resumed-leader-leaves-no-leader.md) is new, and open. |
| The planted bugs | 229 of 230 have now been seen caught, though on several commits, and most not on the final one. Two more had been hidden by later fixes, and [were mended](../corrected-checks/71-planted-bugs-that-had-fallen-out-of-step.md). **`unbounded-backlog-for-dead-peer` has no verdict**: its test was stopped after seven minutes. |

### The check of the promises, on `6f9ad01`

`testing/promises/repeat.sh ledgerline quick`, `full` and `peak` were each run once, unchanged, on a release build with link-time optimization. The first two began together, each on 16 cores of its own, on a machine of 32 cores with one disk.
When `quick` had ended, CI, simulators and another run of the recorder took its place. So **`full` shared its machine and its disk, though not its cores**. `peak` had all 32 cores of a quiet machine.
These runs do not cover `06bf9c3`, which changed when a shard answers a ping.

**No run found a wrong answer or a lost commit. Seven of the eleven runs under load failed, because they missed the 5 seconds. One of those is overloaded on purpose. The other failures are known issues, but for one: at the peak, buyers still gave up long after a pause of every node.**

| check | run and seed | settings | faults | calls | commits | exit | failed checks |
|---|---|---|--:|--:|--:|--:|---|
| `quick`, `full` | surface | no load | | 330 cases each | | 0 | none |
| `quick` | 21 | `RATE=0.2 REPLICAS=3` | 34 | 2,022,484 | 315,186 | 1 | `resend-5s`, `literal-*` |
| `quick` | 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 14 | 1,746,059 | 198,475 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` |
| `full` | 11 | `RATE=0.2 REPLICAS=3` | 103 | 5,068,596 | 918,588 | 1 | as run 21 |
| `full` | 12 | `RATE=0.2 REPLICAS=5` | 121 | 7,020,303 | 1,117,819 | 1 | as run 22 |
| `full` | 14 | the same, `trap-two-old:*` | 2 | 157,906 | 29,779 | 0 | none |
| `full` | 15 | the same, `trap-two-old:catalog` | 1 | 96,691 | 16,517 | 0 | none |
| `full` | 16 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 45 | 3,850,502 | 552,697 | 1 | as run 22, without `literal-lock-age-5s` |
| `peak` | 31 | `RATE=0.5 REPLICAS=3` | 13 | 467,100 | 69,211 | 0 | none |
| `peak` | 32 | `RATE=0.5 REPLICAS=5` | 15 | 658,436 | 116,583 | 0 | none |
| `peak` | 33 | `RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init` | 15 | 933,793 | 147,113 | 1 | `unlock-5s`, `resend-5s`, `resumes`, `literal-outcome-5s`, `literal-unlock-5s` |
| `peak` | 34 | `RATE=1.0 REPLICAS=3`, overloaded | 7 | 906,255 | 163,134 | 1 | `unlock-5s`, `resumes`, `literal-unlock-5s` |

These are all the failures of `quick` and `full`, each with its longest wait, which was about as long as the nodes were away. `quick` failed the same checks in the same faults as on `04c09f2`.

| runs | fault | failed checks | cause |
|---|---|---|---|
| 11, 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 11.4 s; all three `literal-*`, up to 11.7 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 11, 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.9 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 12, 16, 22 | `literal:three-coordinators` | `literal-outcome-5s` 11.2 s; `literal-lock-age-5s` 10.8 s, in 12 and 22; `literal-unlock-5s` 11.6 s, in 12 | The same. |
| 11, 12, 16, 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s`, up to 10.9 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 12, 16, 22 | `blackout-but-one` and, in 12 and 16, `power-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s` and `literal-unlock-5s`, up to 19.4 s in the first and 9.4 s in the second. Up to 338,197 buyers gave up in one blackout. | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |

These are all the failures of `peak`. On `714682b` all four of its runs failed.

| run | fault | failed checks | cause |
|---|---|---|---|
| 33 | `power` | `unlock-5s` and `literal-unlock-5s` 5.4 s, for 18 ids; `resend-5s` and `literal-outcome-5s` 5.2 s, for 12. `resumes`: sales stayed under half for 7.1 s, and buyers were still giving up 30 s after the restart. 373,400 gave up in all. | [Nodes start slowly at the peak](../bugs/slow-start-at-the-peak.md). The 162 nodes took 3.0 s to start, which the check counts. On `714682b` that was 9.6 s, and the longest wait 11.5 s. The late buyers are as in the next row. |
| 33 | `pause:everything` | **`resumes`**: about 4,700 buyers of the background load gave up 17 to 24 s after the pause had ended. | **Not found.** The pause of 2.2 s came 5.5 s after every node had been restarted, so there was a backlog already. Meanwhile sales were mostly above the usual 81,000 a second, and no recorded checkout took over 0.2 s. So those buyers may have waited in the load generator, but that was not shown. It is now [a known issue](../bugs/buyers-give-up-after-a-pause.md). |
| 34 | `race:seats`, `pause:every-leader`, `power`; for `resumes` also `old-rebooted:shard+decision` and `empty:decision` | `unlock-5s` and `literal-unlock-5s` 16.5 s; `resumes` 17.0 s. 7,416,603 buyers gave up. | It is overloaded on purpose, and judged by its answers. It carried 81,000 sales a second until the first fault, and never again: mostly 30,000 to 60,000. No lock was older than 3.7 s, and `outcome-5s` took 2.5 s at most. |

Runs 31 and 32 passed, although 206,373 and 146,045 buyers gave up. The check counts only those who come over 5 s after a repair. With no fault the median call took 8, 9, 54 and 11 ms in runs 31 to 34.

No fault was left out. The two worst failures of `full` on `a7ab563` did not recur: every replica caught up, and `majority` held.
With no fault the median call took 6 ms in run 21 and 10 ms in run 22, against 5 and 9 on `04c09f2`. In `full` it took 6 or 7 ms, but 14 ms in run 12. Each median is of under a hundred calls.
Every run caught all 38 planted violations. No node panicked, and no replica gave up its log as being outside its group's history.
Runs 14 to 16, 22 and 34 do not judge `sigterm`, nor runs 14 to 16 and 31 to 34 `expiry`, nor runs 14 and 15 `old-snapshot`.

### The check of the promises, on `04c09f2`

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged, on a release build with link-time optimization, on 16 cores of a quiet machine. `full` and `peak` were not run.
Two fixes that `c5db693` had were undone by then: a shard's votes no longer wait for other machines, and a shard no longer goes on without a silent decision group.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds. Every failure is a known issue, and none is new.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `c5db693` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 328 cases | | 0 | none | none |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 2,018,699 | 314,577 | 1 | `resend-5s`, `literal-*` | the same |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,731,595 | 195,468 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` | the same |

These are all the failures, each with its longest wait, which was about as long as the nodes were away.

| run | fault | failed checks | on `c5db693` | cause |
|---|---|---|---|---|
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 10.5 s; all three `literal-*`, up to 10.9 s | 10.7 s; 10.9 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.6 and 10.7 s | 10.7 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s`, up to 10.5 s | 10.6 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s` and `literal-unlock-5s`, 19.2 to 19.4 s. 326,285 buyers gave up. | 18.9 to 19.7 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 22 | `literal:three-coordinators` | `literal-outcome-5s` 11.1 s, `literal-lock-age-5s` 10.9 s | 10.9 s, and `literal-unlock-5s` too | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |

With no fault the median call took **5 ms in run 21 and 9 ms in run 22**, against 10 and 16 on `c5db693`, and 4 and 7 on `a7ab563`. Each median is of under a hundred calls, so these runs cannot show whether a small cost remains.
Both runs caught all 38 planted violations, every replica caught up, and no node panicked. Of the background load's buyers, 79,322 gave up in run 21 and 355,264 in run 22, against 107,659 and 377,848. Run 22 does not judge `sigterm`.

### Other runs on `04c09f2` and before

| check | result |
|---|---|
| Independent attacks, by reading, in the simulator and on real processes | They found a seat sold twice after a decision group was restored, memory that a caller could hold uncharged, and several hangs. They also broke several new fixes. Two of those were undone: see [one](../bugs/unseen-snapshot.md) and [the other](../bugs/shard-waits-for-unrelated-group.md). |
| 85 [scripts](../../testing/defects/README.md), once each, seven at a time on a crowded machine (`231534c`) | 82 passed. `four-of-five-stuck` is a known issue. `jam-after-outage` found the machine too busy. **`compaction-inflates-the-table` ran out of time**, for a reason that was not found. On cores of its own it then took 53 s, and 52 s on `a7ab563`. |
| 82 of those, eight at a time on 32 cores (`04c09f2`) | All passed. `jam-after-outage` and the known issues were left out. |
| Simulator, `04c09f2`: 27,000 fresh routine runs, 1,620 of `rush` and 405 of `tangle` | **One of `cold` missed the 5 seconds**, by 24 s. [That has been fixed](../bugs/slow-reads-swap-leaders.md). |
| `cargo xtask known-issues`, on a quiet machine (`04c09f2`) | The script of the surge passed, and so did the recorder's power cut at the peak. |
| The script of `retries-outlast-the-surge`, on 20 cores of its own (`6b03311`) | Passed, once. |
| The planted bugs, about 155 of 223 | **Eleven were not caught, or no longer compiled.** Nine [have been mended](../corrected-checks/71-planted-bugs-that-had-fallen-out-of-step.md). The two of `hand-back-on-*` were probably hidden by a fix that has since been undone. `unbounded-backlog-for-dead-peer` was stopped after five minutes, with no verdict. |

### The check of the promises, on `c5db693`

That commit had a fix for the shard that waits for an unrelated group. [The fix was later undone](../bugs/shard-waits-for-unrelated-group.md), so the shard waits as it did before.

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged, on 16 cores of a quiet machine, in the same conditions as on `a7ab563`. `peak` was not run.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds. With no fault, calls took over twice as long as before.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `a7ab563` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 328 cases | | 0 | none | none |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 2,075,689 | 313,957 | 1 | `resend-5s`, `literal-*` | the same |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,738,801 | 190,916 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` | the same |

These are all the failures, each with its longest wait. Each wait ended only with its fault.

| run | fault | failed checks | on `a7ab563` | cause |
|---|---|---|---|---|
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 10.7 s; all three `literal-*`, up to 10.9 s | 10.7 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md), **in spite of its fix**. The shard's leader died 0.5 s after the coordinators. One decision leader led for 0.9 s without a majority, so the shard had probably noticed no silence yet. |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.7 s | 10.7 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s` 10.6 s | 10.5 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s` and `literal-unlock-5s`, 18.9 to 19.7 s. 338,975 buyers gave up. | 18.2 to 19.2 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 22 | `literal:three-coordinators` | All three `literal-*`, up to 10.9 s | 11.0 s, without `literal-unlock-5s` | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |

In `flood-everywhere:decision`, [the slowest outcome](../bugs/resend-waits-out-a-flood.md) took 1.3 s, not 6.4 s, and in `cold:payments` again nobody gave up.
With no fault the median call took **10 ms in run 21 and 16 ms in run 22, against 4 and 7**. In this build a shard's leader waited to be heard before it voted, which is the likely cause. That [was undone](../bugs/unseen-snapshot.md).
Both runs caught all 38 planted violations. Of the background load's buyers, 107,659 gave up in run 21 and 377,848 in run 22, against 73,485 and 337,037. Run 22 does not judge `sigterm`.

One further run on `c5db693` (seed 61, `RATE=0.05 REPLICAS=5`, on a crowded machine) had 12 of the 37 faults that run 12 below left out, three traps with old or empty disks among them. Its 534,607 calls and 94,585 commits had no wrong answer, and every replica caught up.
It exited with 3: `literal-outcome-5s` and `literal-unlock-5s` took 5.5 s in `trap-old:decision`, or 2.7 s without the time for which the test withheld a majority. The other 25 faults were not tried in that layout.

### The full check of the promises, on `a7ab563`

`testing/promises/repeat.sh ledgerline full` was run once, unchanged, on a release build without link-time optimization. Builds and simulators shared its disk and its 16 cores, at a load average of 60 to 340.
It got 7 or 8 cores, and with no fault the median call took 14 to 47 ms, not 4. **So it is judged by its answers, and its times say little.**

**No run found a wrong answer or a lost commit. One replica never caught up, which was a new bug. `majority` failed once, apparently by a mistake in the check. Three runs missed the 5 seconds.**

| run | settings | faults | calls | commits | exit | failed checks |
|---|---|--:|--:|--:|--:|---|
| surface | no load | | 330 cases | | 0 | none |
| 11 | `REPLICAS=3` | 103 | 5,718,511 | 1,017,869 | 1 | **`majority`**, `resend-5s`, `resumes`, `literal-*` |
| 12 | `REPLICAS=5` | 84 of 121 | 5,984,697 | 980,878 | 1 | **`catch-up`**, `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` |
| 14 | `REPLICAS=5`, `trap-two-old:*` | 2 | 169,804 | 30,765 | 0 | none |
| 15 | `REPLICAS=5`, `trap-two-old:catalog` | 1 | 102,996 | 16,083 | 0 | none |
| 16 | `REPLICAS=5 LAYOUT=init` | 45 | 4,160,552 | 609,225 | 1 | as run 12, without `catch-up` |

These are all the failures, each with its longest wait.

| run | fault | failed checks | cause |
|---|---|---|---|
| 12 | `storm` | **`catch-up`.** A restarted follower took no more entries for two minutes, until the last power cut, while `status` called it sound. The recorder then left out 37 faults. | [A receipt that was never sent](../bugs/owed-receipt-mutes-a-peer.md), as inferred from the replicas' states. That is fixed. |
| 11 | `storm` | **`majority`**, for one id of 46,834 | The check demands that two replicas of three run at once. Here the leader and a follower were paused in turns, and their sockets kept the entry and its acknowledgment. The commit survived. When that was done on purpose, all 14 such commits survived the loss of the leader, and none was acknowledged if the follower had no turn. A second check agreed. The check has not been changed. |
| 11 | `flood-wide:decision` | `literal-outcome-5s` 8.6 s, for two ids | [A resend waited out the flood](../bugs/resend-waits-out-a-flood.md). |
| 11 | `literal:two-coordinators+shard-leader` | `resend-5s` and `literal-*`, 13.0 s | [A shard waited for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 11, 12, 16 | `literal:two-catalog`, `literal:two-coordinators`, `literal:three-coordinators` | `literal-*`, 13.5 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 11, 12, 16 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s`, 11.3 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 12, 16 | `blackout-but-one`, `power-but-one` | `goes-on`, `resumes`, and every check of 5 s but those of locks' ages, 22.9 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 12, 16 | `power` and, in one run each, `blackout`, `outage:decision`, `trap-two-empty:catalog` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s` and `literal-*`, 5.5 to 7.3 s; `resumes` 8.0 s | Nodes took 4.1 to 5.4 s to [start](../bugs/slow-start-at-the-peak.md), which the check counts. |
| 12 | `damaged:shard+decision`, `old:decision`, `storm` | `sticky-5s` 7.0 and 5.1 s in the first two. `outcome-5s` and `literal-outcome-5s` 5.04 s, for one id, in the last. | The same: 3.6 to 6.5 s. |
| 11, 12 | `whole-old:decision`; `power-vouch`, `kill:decision-followers`, `kill:whole-decision`, `trap-two-empty:decision` | `literal-*`, 16.5 s; 12.8 s | These count the time for which the test withheld a majority. Without it the longest wait was 4.9 s. |
| 11, 12, 16 | `cold:payments`, and eleven others | `resumes`: buyers gave up who had come over 5 s after the repair. In `cold:payments` 4,738 gave up in all. | Probably the lack of cores. That was not shown. |

Every run caught all 38 planted violations, and no node panicked. On `714682b`, runs 12 and 14 forgot acknowledged commits.

### Bursts and surges, after the fixes for overload

The machine was **not quiet**: its load average was 80 to 160, on 32 cores. The nodes were an incremental build without link-time optimisation.

| run | result |
|---|---|
| The search for collapses, seeds 1 to 16 of the 128, on six cores each | No election, and no failed audit. **Ten did not recover within 5 s**: seeds 1, 2, 3, 4, 6, 8, 10, 13, 14 and 15. Seven of them not within the 9 s that a run lasts. The other 112 were not run. |
| Seeds 1 to 8 again, beside the nodes from before these fixes | Six failed, against five. Those five were among the six, and two of them also had an election. So this shows neither a gain nor a loss, and cannot be compared with the 31 of 128 [on `31f1aea`](#on-31f1aea). |
| The script of `retries-outlast-the-surge`, eight times | It **failed once**, with 6,603 sales a second. Seven times it reached no verdict, since the nodes could not carry the steady load. The nodes from before these fixes, in a build that was not incremental, passed once. |
| The same script twice, on a later build that was not incremental | It **failed once**, with 7,466 sales a second against 8,769 before the surge, and once reached no verdict. |

### The check of the promises, on `a7ab563`

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged, in the same conditions as [on `81ef58b`](#the-check-of-the-promises-on-81ef58b), and so can be compared with that run. `peak` was not run.
The fixes between them include one for a second cause of the collapse on a cold cache.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds. A cold cache no longer cost any sales.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `81ef58b` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 329 cases | | 0 | none | none |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 1,985,654 | 307,906 | 1 | `resend-5s`, `literal-*` | the same, and `unlock-5s` and `resumes` |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,720,451 | 189,009 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` | the same, without `literal-lock-age-5s` |

These are all the failures, each with its longest wait. Each wait ended only with its fault.

| run | fault | failed checks | on `81ef58b` | cause |
|---|---|---|---|---|
| 21 | `flood-everywhere:decision` | **`literal-outcome-5s` 6.4 s**, for one id. The next longest resend took 3.7 s, and `resolve` 2.0 s at most. | 1.6 s | A client that only resent its commit timed out 19 times, at 250 ms or less, and was told "committed" 0.3 s after [the flood](../bugs/resolve-flood.md) ended. Why was not found. |
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` and all three `literal-*`, up to 10.7 s | 10.7 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.7 s | 10.9 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s` 10.5 s | 10.4 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s` and `literal-unlock-5s`, 18.2 to 19.2 s. 313,979 buyers gave up. | 19.1 to 19.3 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 22 | `literal:three-coordinators` | `literal-outcome-5s` 11.0 s; `literal-lock-age-5s` 10.7 s | 10.8 s, for outcomes only | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |

In `cold:payments`, at the same point of the run as before, sales stayed at about 16,000 a second, the slowest buyer needed 0.31 s, and nobody gave up. On `81ef58b` that was 14.5 s, and 70,459 gave up. This is one run.
Both runs caught all 38 planted violations. Of the background load's buyers, 73,485 gave up in run 21 and 337,037 in run 22, against 160,058 and 349,087. Run 22 does not judge `sigterm`.

### The check of the promises, on `81ef58b`

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged, on a release build without link-time optimization. It had 16 cores of a 32-core virtual machine on which nothing else ran.
With no fault, run 21's median call took 4 ms, as for `8cc227e`, against 15 ms for `29717cd`. So shorter waits than on `29717cd` may be the machine's doing. `full` and `peak` were not run.

The shape `medium` now has 11 decision groups, not 4, so **run 21's figures are not strictly comparable** with earlier ones. Two coordinators now stop three groups of eleven, not one of four, and a flood aims at a group with a smaller share of the sales.
Run 22 has the same layout as before.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds. A cold cache still stopped most checkouts, in spite of a fix for it.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `29717cd` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 329 cases | | 0 | none | none |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 2,052,331 | 316,935 | 1 | `unlock-5s`, `resend-5s`, `resumes`, `literal-*` | the same, and `outcome-5s` and `sticky-5s` |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,752,212 | 196,222 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s`, `literal-unlock-5s` | the same, and `literal-lock-age-5s` |

These are all the failures, each with its longest wait. But for the first, each lasted as long as its fault.

| run | fault | failed checks | on `29717cd` | on `714682b` | cause |
|---|---|---|---|---|---|
| 21 | `cold:payments` | `unlock-5s` and `literal-unlock-5s` 9.4 s; `resumes` 6.0 s. Sales fell from 16,000 a second to between 760 and 2,400, and 70,459 buyers gave up. No lock was older than 3.6 s. | 13.0 and 12.9 s, and 251,541 gave up. On `8cc227e`, 10.6 s and 75,757. | A commit waited for 14.1 s. | [A cold cache](../bugs/cold-cache-stops-checkouts.md). This build already kept what was fetched for a read. Nine in ten lone scans of entries succeeded, but only four in ten lone reads of a balance. |
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 10.5 s; all three `literal-*`, up to 10.7 s | 10.7 and 10.8 s | 11.0 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.7 s in the first and 10.9 s in the second. There `literal-unlock-5s` failed for 5 ids, and had held before. | 11.0 and 10.7 s | 12.4 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` 10.3 s; `literal-unlock-5s` 10.4 s | 10.6 and 10.7 s | 10.9 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-outcome-5s` and `literal-unlock-5s`, 19.1 to 19.3 s. 322,565 buyers gave up. | 20.0 to 21.2 s | Held. | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 22 | `literal:three-coordinators` | `literal-outcome-5s` 10.8 s | 11.7 s | 12.4 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |

Since `29717cd`, [outcomes come in time in a flood](../bugs/resolve-flood.md): in `flood-everywhere:decision`, with 18 million calls of `resolve`, `outcome-5s` took 1.6 s, not 9.9 s, and `sticky-5s` 0.14 s, not 8.6 s.
In `whole-old:decision`, `literal-unlock-5s` took 2.9 s, not 5.04 s.
Both runs caught all 38 planted violations. Of the background load's buyers, 160,058 gave up in run 21 and 349,087 in run 22, against 378,319 and 443,662. Run 22 does not judge `sigterm`.

### Disks, clocks and groups of twelve, on a crowded machine

Each of these is one run of `ONCE=true RATE=0.05 DISK=12G testing/promises/run.sh ledgerline 1500 SEED`, at low priority on 15 cores that builds and other tests kept busy. **So they are judged by their answers, and their times say little.**
"Disks" stands for `FAULTS='^(old|empty|trap-|whole-old|damaged|power)'`. Runs 55 and 56 followed further changes to how replicas compare their histories.

**No run found a wrong answer or a lost commit, and every replica caught up by itself or after the fault's own `vouch`.** Each caught all 38 planted violations.

| seed | commit | settings | faults | calls | commits | exit | failed checks |
|--:|---|---|--:|--:|--:|--:|---|
| 51 | `afc7123` | `REPLICAS=3`, disks | 14 | 499,568 | 86,265 | 0 | none |
| 52 | `afc7123` | `REPLICAS=5`, disks | 19 | 1,011,763 | 162,502 | 1 | In `power-but-one`, the same eight as in `blackout-but-one`, up to 10.8 s. `literal-outcome-5s` (7 ids) and `literal-unlock-5s` (2) 5.1 s in `trap-empty:decision`. `literal-unlock-5s` (1) 5.3 s in `trap-old:decision`. |
| 53 | `afc7123` | `REPLICAS=5 FAULTS='^clock'` | 4 | 368,601 | 94,079 | 0 | none |
| 54 | `afc7123` | `REPLICAS=12`, with `literal:*`, `old-rebooted`, `kill:every*` and `power:` | 9 | 611,113 | 79,067 | 3 | `literal-outcome-5s` and `literal-unlock-5s`, up to 10.8 s, in `literal:one-down+one-rebooted` and `literal:power-but-a-store` |
| 55 | `bd822a8` | `REPLICAS=3`, disks | 14 | 579,340 | 96,424 | 1 | `resumes`: 11 buyers gave up before the first fault. |
| 56 | `bd822a8` | `REPLICAS=5`, disks | 19 | 934,392 | 154,391 | 1 | In `power-but-one`, the same eight, up to 8.9 s |

- `power-but-one` is [four of five waiting for the fifth](../bugs/four-of-five-stuck.md). Run 54's two faults are [a rebooted replica of a shard that waits](../bugs/rebooted-replica-waits.md).
- The two traps of run 52 kept a group from its majority for about 2.5 s, which `literal-*` counts. Without that time the longest waits were 3.0 and 4.5 s. No core was idle.
- In run 55 almost nothing was sold for 8 s just after the start. The 30 nodes and their clients got about two cores in all then, with a load average over 200. That is the likely cause, but it was not shown.
- In run 54 the three faults that kill two coordinators held, with no wait over 1.5 s. The recorder has no fault that kills three to five of a group of twelve.

### Other runs on the later fixes

| check | result |
|---|---|
| Independent attacks, by reading, in the simulator and on real processes | They found that one fix let a replica lead a term twice, and **sell a seat twice** in the simulator. They also found a sale called cancelled, and several new hangs. Those are fixed, and each bug's page says what was tried. |
| Simulator, `a7ab563`: 21,600 fresh routine runs, 8,100 more of `slog`, 1,621 of `rush` and 7,156 of `tangle` | **One of `slog` missed the 5 seconds** by 0.7 s, which is [now fixed](../bugs/new-leader-seeks-through-many-layers.md). A further batch of `slog` was stopped at a time limit, before it had reported. |
| The 41 [scripts](../../testing/defects/README.md) of lost commits, wrong answers, security and crashes, once each (`a7ab563`) | Passed. |
| `cargo xtask known-issues`, beside simulators (`a7ab563`) | `retries-outlast-the-surge` passed. After a power cut at the peak, outcomes came in time, but **sales stayed low for 9 s**. |
| About 1,450 resumptions of real processes from snapshots, and 350 rounds of kills, power cuts and bad disks in groups of 3 to 12 | None of 235,000 sales was lost or made twice. **One run logged a panic**, whose text was not kept. It did not recur in 1,208 more resumptions, and may have come from the tool that resumed them. Four runs had a gap of 16 s between sales, at a load average over 200. |
| `testing/soak.py` for 15 minutes, on disks of 1,500 MB | Passed: 62 faults, and a clean audit. |
| The same with directory format 11, on four cores of a crowded machine (seed 579141) | Passed: 42 faults, 22,910 commits, at most 530 MB in a node, and a clean audit. 2,350 writes were refused as `disk_full`, and 114 as `busy`. |
| Simulator, once [scans could pause between layers](../bugs/new-leader-seeks-through-many-layers.md): 12,150 fresh runs of `slog` and `cold` | All passed. |
| Eighteen scripts of full disks | Seventeen passed. `copy-fills-its-source` once reached no verdict, with 841 MB of files against its limit of 828. With a smaller ballast it passed four times of four. |
| The script of `retries-outlast-the-surge`, on a crowded machine | It passed once, **failed twice**, and three times reached no verdict. |
| The cluster tests, on crowded cores | Two had races of their own, [since corrected](../corrected-checks/42-a-write-that-belonged-to-the-sale-before.md). The demo's test failed once, on a lock of 5.7 s, while its nodes had a third of a core. |
| The planted bugs | Not all were run again. **`lost-replica-lowers-its-floor` was not caught.** It [did no harm](../old-disks.md#the-rule), and has been replaced. |
| [Groups of twelve at the peak](benchmarks.md#what-the-fixes-cost) | **Two audits of nine failed**, on locks of 13 and 20 s. |

### The check of the promises, on `29717cd`

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged. It had 16 cores of a 32-core virtual machine, while simulators, builds and other tests ran on the others and shared its disk.
The machine was slower than for `8cc227e`: with no fault, run 21's median call took 15 ms, not 4 ms. `full` and `peak` were not run.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds. A cold cache cost more sales than before.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `8cc227e` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 329 cases | | 0 | none | none |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 2,318,579 | 358,286 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, **`resumes`**, `literal-*` | the same, without `resumes` |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,833,489 | 221,845 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` | the same |

These are all the failures, each with its longest wait.

| run | fault | failed checks | on `8cc227e` | cause |
|---|---|---|---|---|
| 21 | `cold:payments` | `unlock-5s` and `literal-unlock-5s` 13.0 s; **`resumes` 12.9 s**. Sales were mostly 1,000 to 2,000 a second, and 251,541 buyers gave up. | 10.6 s, and `resumes` held. Sales were over 5,000, and 75,757 gave up. | [A cold cache](../bugs/cold-cache-stops-checkouts.md). One run cannot say whether the code or the busier machine made it worse. |
| 21 | `whole-old:decision` | **`literal-unlock-5s` 5.04 s**, for one id | 2.2 s | Not investigated. Without the time in which the test withheld a majority, it was 1.8 s. |
| 21 | `flood-everywhere:decision` | `outcome-5s` (124 ids) and `literal-outcome-5s` 9.9 s; `sticky-5s` 8.6 s | 9.0 and 7.0 s | [The flood fills the gateways](../bugs/resolve-flood.md). |
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 10.7 s; all three `literal-*`, up to 10.8 s | 10.4 and 10.6 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 11.0 s, in the first. `literal-outcome-5s` 10.7 s and `literal-lock-age-5s` 10.4 s in the second. | 10.7 and 10.4 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` 10.6 s; `literal-unlock-5s` 10.7 s | 10.4 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |
| 22 | `blackout-but-one` | `outcome-5s` 20.3 s; `unlock-5s`, `resend-5s`, `goes-on`, `literal-outcome-5s` and `literal-unlock-5s` 20.4 s; `sticky-5s` 20.0 s; `resumes` 21.2 s. 392,904 buyers gave up. | 18.0 to 19.5 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md). |
| 22 | `literal:three-coordinators` | `literal-outcome-5s` 11.7 s; `literal-lock-age-5s` 11.4 s | 10.9 and 10.6 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |

Since `8cc227e`, `sticky-5s` holds in `one-link-member:decision`: 1.2 s, not 8.9 s, now that [coordinators relay](../bugs/nobody-relays.md).
[Leaving a leader's time to resolves](../bugs/commits-delay-outcomes.md) did not stop sales in the flood: 16,108 a second against 16,244, and no buyer gave up.
Both runs caught all 38 planted violations. Of the background load's buyers, 378,319 gave up in run 21 and 443,662 in run 22, against 126,483 and 354,032. Run 22 does not judge `sigterm`.

### Other runs on the fixes

| check | result |
|---|---|
| Simulator, `29717cd`: 13,332 fresh routine runs, 5,333 of `rush` and 1,333 of `tangle` | Passed. |
| Simulator, `15111cc`: 16,000 fresh routine runs | Passed. |
| `ab69169`: 4,000 fresh runs of `tangle`, and 2,667 of `rush` | **Two of `rush` missed the 5 seconds**, as they do on `714682b`. [That is fixed](../bugs/commits-delay-outcomes.md). |
| The 25 [scripts](../../testing/defects/README.md) of lost commits and wrong answers, once each, by an independent check (`15111cc`) | Passed. |
| `testing/soak.py`, twice, on disks of 1,500 MB | Passed. On disks of 220 to 400 MB an independent soak got stuck, which [has been fixed since](../bugs/own-writes-fill-small-disks.md). |
| Independent attacks on the fixes, by reading and on real processes | They found two ways to sell a seat twice, a last copy deleted, and several new bugs that fixes had brought in. Each bug's page in [the journal](../bugs/README.md) says what became of them. |
| The planted bugs | The new and the changed ones were tried by their authors. The whole set was not run again. |
| `cargo xtask known-issues`, on a crowded machine | The recorder's short runs **did not show** `cold-cache-stops-checkouts` or `short-pause-jams-commits`, which had had no fix then. The script of `retries-outlast-the-surge` reached no verdict. In a later run on a quiet machine, they did not show those two or `slow-start-at-the-peak`, whose run failed `resumes` instead. |

### The check of the promises, on `8cc227e`

`testing/promises/repeat.sh ledgerline quick` was run once, unchanged, on `8cc227e`. It had 16 cores of a quiet 32-core virtual machine, and a release build without link-time optimization.
`full` and `peak` were not run.

**No run found a wrong answer or a lost commit. Both runs under load failed, because they missed the 5 seconds.
One of the waits is new, and a flood of `resolve` calls still delays outcomes in spite of its fix.**

| run | settings | seed | faults | calls | commits | exit | failed checks | failed on `714682b` |
|---|---|--:|--:|--:|--:|--:|---|---|
| surface | no load | | | 329 cases | | 0 | none | cases 5 and 19 |
| 21 | `RATE=0.2 REPLICAS=3` | 21 | 34 | 2,029,534 | 309,452 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `literal-*` | the same, and `true-conflict` and `resumes` |
| 22 | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 22 | 14 | 1,783,678 | 201,349 | 1 | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, `literal-*` | **`one-outcome`, `catch-up`**, `true-conflict`, the checks of 5 s, `resumes`, `literal-*` |

Both runs used the shape `medium`, with `ONCE=true DISK=16G`, and caught all 38 planted violations. Calls and commits are the recorded ones,
without the background load of about 16,000 checkouts a second. Of that load's buyers, 126,483 gave up in run 21, and 354,032 in run 22.
Run 22 sends no SIGTERM, so it does not judge `sigterm`.

These are all the failures, each with its longest wait. The figures for `714682b` are the worst of all its runs, not only of these two.

| run | fault | failed checks | on `714682b` | cause |
|---|---|---|---|---|
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `goes-on`, `literal-outcome-5s` and `literal-unlock-5s` 19.5 s; `sticky-5s` 19.3 s; `resumes` 18.0 s. Nothing was sold until the absent machine returned, and 326,493 buyers gave up. | **Held.** | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md), which is the cost of the fix for old disks. |
| 21 | `flood-everywhere:decision` | `outcome-5s` (95 ids) and `literal-outcome-5s` 9.0 s, in a flood of 9 s; `sticky-5s` 7.0 s | 8.9 s | [The fix](../bugs/resolve-flood.md) orders the calls that a gateway holds, but the flood fills the gateway. Of 19,495 recorded resolves during and just after it, 11,912 got 503 and 3,386 timed out. |
| 21 | `cold:payments` | `unlock-5s` and `literal-unlock-5s` 10.6 s. 75,757 buyers gave up, and one needed 19.4 s. No lock was older than 3.6 s. | A commit waited for 14.1 s. | [A cold cache stops checkouts](../bugs/cold-cache-stops-checkouts.md). |
| 21 | `one-link-member:decision` | `sticky-5s` 8.9 s | 9.0 s | [Nobody relays](../bugs/nobody-relays.md). |
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s` 10.4 s; all three `literal-*`, up to 10.6 s | 11.0 s | [A shard waits for an unrelated group](../bugs/shard-waits-for-unrelated-group.md). |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*`, up to 10.7 s, in the first. `literal-outcome-5s` 10.4 s and `literal-lock-age-5s` 10.3 s in the second. | 12.4 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md). |
| 22 | `literal:three-coordinators` | `literal-outcome-5s` 10.9 s; `literal-lock-age-5s` 10.6 s | 12.4 s | The same. |
| 21 | `literal:one-down+one-rebooted`, `literal:power-but-a-store` | `literal-outcome-5s` and `literal-unlock-5s` 10.4 s | 10.9 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md). |

The waits in `blackout-but-one`, `one-link-member` and `literal:*` lasted as long as their faults, so their figures compare nothing but the faults' lengths.

These failed on `714682b`, and now held:

| check | on `714682b` | now |
|---|---|---|
| `one-outcome` and `catch-up`, with old disks in a group of five | In run 22 a group forgot 1,006 commits, and halted. | Nothing was forgotten, and nothing halted. In `trap-two-old:decision` the slowest outcome took 2.0 s. |
| `true-conflict` | It failed in every run. | None of 40,965 conflicts was needless. |
| `outcome-5s` in `clock-far:decision` | 7.3 s | 0.04 s |
| Surface 5 and 19 | A read with no snapshot got 410, and SIGTERM left commits unanswered. | Both passed. |
| `resumes`, in run 21 | It failed. | It held. This is one run, and does not show that the cause is gone. |

## Earlier results

### On `31f1aea`

Each line names what it ran on.

**No run found wrong data or a lost commit. Three runs of the independent check failed: two missed the 5 seconds, and one met a needless `conflict`.**

| check | result |
|---|---|
| [The independent check](independent-check.md#the-runs) on `8b13f67`: eight runs, 89 faults, a million calls, at up to 0.6 of the peak | Five passed. **In groups of five on `brambleway`, both runs missed the 5 seconds after a power cut** (5.1 to 5.5 s), and the benchmark beside them never recovered. The machine was overloaded. In the outages one `conflict` was needless, and 939,452 buyers gave up. |
| The same on `31f1aea`, on `small` at a light load: 40 faults, 462,000 calls (`tables` with seed 511, and `failures` with seeds 512 to 514) | Passed. The slowest outcome took 3.0 s. The runs under heavy load were not repeated. |
| Simulator, `97ab23f`: 5,000 fresh runs of `rush`, 2,000 of `cold`, and 5,336 routine ones | **Three failed.** Two were requests that starved on a cold cache, and are fixed (`1539767`, `31f1aea`); more such cases are likely. In one [the check was wrong](../corrected-checks/31-a-coordinator-that-is-cut-off-from-the-leader.md). An earlier 5,000 of `rush` had found [an id that expired early](../outcomes-after-an-outage.md), which is fixed too. |
| `31f1aea`: the lints, all tests, 10,668 fresh routine runs of the simulator, and 5,000 of `rush` | Passed. The planted bugs were not all run again. |
| A leader whose peer traffic shares 8 Mbit/s, twenty times, at 0.3 of the peak on 8 cores (`8b13f67`) | Passed. The longest wait was 2.5 s. |
| A decision leader given a twelfth of a core, twenty times, at the peak on 54 machines with 11 groups (`8b13f67`) | Passed. The longest wait was 1.1 s, and the oldest lock 0.7 s. |
| The search for collapses: 128 of its 200 workloads, on 8 cores, shortly before `97ab23f` | No election, and no failed audit. **31 did not recover within 5 s**, and 12 of those not within the 9 s that a run lasts. On seeds 1 to 34, `80d7315` failed 3. This build failed 4 of the first 33. |
| An outside reviewer's reproductions of defects in earlier builds, three times each (`8b13f67`) | 29 passed. The one for a false `conflict` failed, which was [fixed later](../bugs/false-conflict.md). |
| Two independent attacks | No wrong answer. They found [three ways to starve a caller](../a-window-for-each-client.md) and one to lock a group out with a wrong clock, which were fixed, the last in part. |

The attacks, the reviewer's scripts and the runs on 54 machines used outside tools, and cannot be repeated from this repository.

### On `e48e47f`

**No run found a wrong answer or a lost commit. Locks were freed in time. After a sick leader, some buyers waited too long.**

| check | result |
|---|---|
| `.ci/run`, which includes 1,000 fresh seeds and 200 of overload | Passed, but for two cluster tests, which [were corrected](../corrected-checks/25-two-cluster-tests-that-failed-after-the-new-commit-path.md) and then passed. |
| Simulator: 5,000 fresh routine seeds (20,001 runs), and 5,000 of overload (`rush`, 6,667 runs) | Passed on `b729e21`, before the last change to the commit path. After it, 400 and 200 more passed. Overload has as little as 0.4 s to spare. |
| Simulator: every seed that is known to have failed | Passed. |
| 142 planted bugs | All were caught on `b729e21`, and the 18 nearest to the last change again after it. A script made the edits, in place of `cargo xtask plant`. |
| [The independent check](../../testing/independent/README.md): all five suites, 71 faults, 901,000 calls, at up to a quarter of the peak | Every promise held. The slowest outcome took 1.6 s, and the oldest lock 2.0 s. **A sixth run failed** when four paused nodes died, probably because the check's shell exited. Its data was right, and it was repeated once. Beside the outages, 555,304 buyers gave up. It was not run on `brambleway`, or at the full peak. |
| A decision leader given a twelfth of a core for 7 s, twenty times, at the peak on 54 machines | No lock was older than 1.4 s, and the audit was clean. **Failed: 230,084 of 23 million buyers gave up.** |
| A leader whose peer traffic shares 8 Mbit/s, at 0.3 of the peak on 8 cores (`cargo xtask chaos --sick narrow`) | No lock was older than 1.3 s. **Failed: a buyer waited for over 3 s in 9 tries of 63, and for up to 6.2 s.** [The time goes in the client](../a-late-leader.md#what-still-fails-the-clients-backlog). |
| An independent attack, shortly before `e48e47f` | It found a way to lose a commit with [two bad disks of five](../bugs/majorities-that-did-not-serve.md#two-bad-disks-of-five), and four ways to stall. They were fixed, but for one case with two old disks, which was [fixed later](../bugs/two-old-disks-of-five.md). |
| An outside reviewer's reproductions of defects in earlier builds, three times each | 28 passed. One, for a false `conflict`, failed, which was [fixed later](../bugs/false-conflict.md). **The one for a jam after an outage failed its one complete run**, with 24 of 40 seconds too slow. So did `00268e9` straight afterwards, with 29, while the host took a third of the cores. It has yet to be run on a quiet machine.  |

The attack, the reviewer's scripts and the starved leader on 54 machines used outside tools, and cannot be repeated from this repository.

### On `00268e9`

Some ran on `801a3fe`, which has the same code.

**No run found a wrong answer or a lost commit. The 5 seconds were missed under load.**

| check | result |
|---|---|
| `.ci/run` | Passed. |
| Simulator, routine stories: four batches of 1,000 fresh seeds (15,996 runs) | Passed. In 268 of 3,999 runs examined a group waited for an operator, which the simulator excuses. |
| Simulator, overload (`rush`): 800 fresh runs | **Five missed the 5 seconds.** Outcomes took from 5.6 s to over 60 s (seeds 812000000273, 812000000404, 812000000466, 812000000487 and 812000000529). |
| Simulator, seeds already known to fail | **Five still miss the 5 seconds**: `rush` 30716 (15.9 s), `storm` 735000101882 (16.7 s), and `slog` 5738001701036, 736000901425 and 737000601493 (7.1, 5.3 and 5.1 s). |
| [The independent check](../../testing/independent/README.md), in part and at a light load (`--rate 500 --limits`) | Held through 38 kinds of fault on `small` (seed 201, 366,301 calls) and 10 in groups of five on `medium` (seed 205, 60,191 calls). The slowest outcome took 1.7 s, and the oldest lock was 1.2 s old. **It was not run under heavy load.** The suites `operators`, `machines` and `outages` were not run. |
| Hostile input (`testing/independent/intruders.py`) | All 4,186 cases passed. A first run stopped partway, for lack of a Python package. |
| A decision leader given a twelfth of a core for 7 s, at the peak | **Outcomes took up to 7.3 s**, in three tries of seven. |
| A leader whose peer traffic shares 8 Mbit/s, at 0.3 of the peak | **Locks were held for up to 7.2 s**, in three tries of fourteen. |
| Three independent attacks | No wrong answer or lost commit. They found several ways to starve a caller. |
| [Faults at the peak on 54 machines](benchmarks.md#failures-at-the-peak) | Every audit was clean. |

The attacks and the two tests of sick leaders were made by hand or with outside tools, and cannot be
repeated from this repository.

### The independent check on `deac78f`

[This check](../../testing/independent/README.md) was written apart from the implementation, and records clients while
nodes fail under load. **It found no wrong answer and no lost commit. Its two most heavily loaded runs failed, because
recovery was too slow.** Every run shared a machine with builds and other tests, at a load average of 30 to 80 on
32 cores. None was on `brambleway`, or above 0.3 of its peak.

| run on `deac78f` | result |
|---|---|
| 38 kinds of fault on `small`, 774,549 calls | Every promise held. The slowest outcome took 2.7 s, and the oldest lock 2.2 s. The check's own last read was over the new limit of 4 MiB, so it was made afterwards, in smaller requests, from the same disks. Replicas' digests were not compared. |
| 7 faults that involve an operator, on `small` | Every promise held. |
| Stores cut off from the coordinators for 10 s, with clients at the API's limits | Every promise held. |
| 10 faults of groups of five, with those clients and `last-tickets.toml` at 0.3 | **Failed.** Twice, for 5.0 and 6.0 s, no transaction that writes to every shard committed. The cluster was overloaded, and 353,131 buyers gave up. All else held: outcomes took at most 2.6 s and locks 1.7 s, and the benchmark's audit passed. |
| Outages of 10 s, with those clients and `peak.toml` at 0.3 | **Failed**, and stopped at the fourth of 7 faults. A replica that had lost its logs had copied only about 33 of 130 MB after 60 s. Four times, for up to 6.8 s, no transaction that writes to every shard committed. Outcomes and locks took at most 3.4 s. The usual clients' answers were right, but there was no last reading of the data and no audit. |
| Odd JSON over HTTP and gRPC, the metrics token, strangers, deleted logs and the example shop | All 4,186 cases were right. |

On `b33da91`, a little earlier and on a busier machine, the same two runs failed in the same ways, and
some outcomes also took 5.1 to 9.2 s.

| promise | what was judged in the first run on `deac78f` | result |
|---|---|---|
| Acknowledged only on a majority | 965 requests sent without one | held |
| In every store, and survives | 189,873 payments and orders, read after every node was killed | held |
| No reader sees a part | 336,887 results of reads | held |
| Strictly serializable | those, and 255,799 cases of real-time order | held |
| An abort alters nobody's write | those reads, and 47,129 cases of seats sold once | held |
| Additions end at the committed sum | 440 sums | held |
| A refusal is true | 244,214 cases | held |
| An id has one outcome | 435,256 cases | held |
| Within 5 seconds | every outcome that a client pursued, and every lock listed | held there, but see above |
| Old, empty and damaged disks catch up | those reads, and 12 tables copied | held there, but see above |

The check's own page has the runs on earlier commits, the lesser promises, and what it does not cover.

### Other checks

| check | commit | result |
|---|---|---|
| 47,500 fresh simulator seeds, and 118 planted bugs | A working commit that was not kept. It was said to have the nodes of `801a3fe`, which can no longer be verified. | The seeds passed, and every bug was caught. Batches just before it had failures: [the journal](../bugs/bugs-found-by-simulation.md) names each seed, and gives one batch's size, 56,300. |
| The simulator's story `rush` | `bd8a76d` | **9 of 2,666 runs failed.** |
| [200 random workloads](../searching-for-collapses.md) with a burst beyond capacity | `deac78f` | Every audit was clean. **53 failed**: 11 had an election without a fault, and 46 did not recover within 5 s. Four did both. |
| Fourteen reproductions of defects in `b30e4a1`, written by an outside reviewer. They are not in this repository, so you cannot repeat them. | `deac78f`, `801a3fe` | On `deac78f`, 13 passed on a busy machine, where the one for a jam after an outage twice gave no verdict. All 14 are also reported to have passed there three times of three. On `801a3fe`, seven were run and passed. The one for the jam passed three times of three on a quiet 32-core machine, and **failed its one run on 8 cores**, where it wants 12. |
| Chaos: 20 minutes on `medium` (seed 411) and 10 on `brambleway` (412) | `d891d09` | Passed, on a machine shared with other tests: 722 faults, 11.3 million calls, slowest recovery 1.5 s. |
| 100,000 fresh simulator seeds | `d891d09` | **One failed**, by [a mistake in the check](../corrected-checks/10-a-takeover-after-the-deadline.md): it held a shard to the five seconds while the catalog waited for an operator. |
| 100,000 more, with the check corrected | `5e7faaf`, the same nodes | Passed. |
| 86 planted bugs | `5e7faaf` | 85 were caught. `roll-call-not-awaited` was missed, and is caught by a script that `f0c7faf` adds. |
| [Power loss, partitions and wrong clocks at peak load](many-machines.md#faults-at-peak-load), on 9 and 54 virtual machines | earlier ones; see there | Every audit was clean. |

[The journal](../corrected-checks/README.md) lists the changes to tests, and who reviewed them.
