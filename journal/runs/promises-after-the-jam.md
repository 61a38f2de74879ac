# The check of the promises, on `ab39d0c6` and `3af17e4b`

An independent check made these runs of `repeat.sh`, with their settings and seeds unchanged, on release builds. `3af17e4b` adds two fixes to `ab39d0c6`:
one for the feed, which this check prompted, and one for [a founder's stalled guest](../bugs/founder-waits-for-a-stalled-guest.md). Only run 24 was made twice, before and after its fix.

**No run found a lost commit, a seat sold twice or a crash. Run 24 found [one wrong answer](#the-wrong-answer-a-cursor-was-called-expired), from the feed, which is fixed.
Runs 21, 22, 33 and 34 failed on waits, in faults where `f7c2f21` has them too. Run 33 had passed on `a5a4be66`.** The jam of run 31 did not recur.

| run | build | settings | faults | calls | commits | buyers who gave up | exit | [last check](promises-after-the-last-fixes.md) | `f7c2f21` |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| surface | `ab39d0c6` | no load | | 626 cases | | | 0 | 0 | 0 |
| 21 | `ab39d0c6` | `RATE=0.2 REPLICAS=3` | 34 | 2,231,873 | 355,006 | 70,237 | **1** | 1 | 1 |
| 22 | `ab39d0c6` | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 14 | 1,953,129 | 226,138 | 335,360 | **1** | 1 | 1 |
| 24 | `ab39d0c6` | `RATE=0.1 CHANGE=true` | 10 | 1,674,861 | 250,782 | 260 | **1** | 0 | cannot run |
| 24 | `3af17e4b` | the same | 10 | 1,569,422 | 227,381 | 89 | 0 | 0 | cannot run |
| 31 | `3af17e4b` | `RATE=0.5 REPLICAS=3` | 13 | 534,512 | 69,128 | 36,897 | 0 | 1 | 0 |
| 33 | `3af17e4b` | `RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init` | 15 | 1,151,221 | 182,764 | 556,572 | **1** | 0 | 1 |
| 34 | `3af17e4b` | `RATE=1.0 REPLICAS=3`, overloaded on purpose | 7 | 423,164 | 65,033 | 123,385 | **1** | not run | 1 |

The last column is from [the runs before that release](fault-tests.md#the-latest-results). Those of `peak` were on `6f9ad01`, shortly before its final nodes.
The calls and commits are the recorded ones, and the buyers those of the background load. Every run caught all of its planted violations: 47, or 70 with `CHANGE`.

**Not run: 11, 12 and 14 to 17 of `full`, 23 of `grow`, and 32 of `peak`.** The surface cases and runs 21 and 22 were not run on `3af17e4b`. No cluster had been upgraded.

The runs of `peak` had the 32 cores of one machine, with light other work during 31 and 33. The rest had 16, while CI and simulators used the others and shared the disk.

## The wrong answer: a cursor was called expired

`feed-kept` failed for two of 3,851 cases, which breaks N42. Both got 410 for a cursor under four minutes old, and so were told to begin again from a snapshot. Four seconds after the second, a cursor older than that one worked.

`destroy-twice` had taken coordinators 4 and 5, and their replacements had none of the earlier changes. `closed:seats` then killed coordinator 3, the last that had them. The feed took two refusals of three for proof.

- A small script fails in the same way on `2e0bedf7`, so the fault was not new. Its first draft passed, since a new member is sent the whole of a short log. It now writes about 140 MB first.
- `3af17e4b` waits for the absent member. The script passes, and so does run 24, which again destroyed two of those three coordinators and killed the third.
- **Once all three have been replaced, the changes are gone for good.** A second script showed that, and it is [a known issue](../bugs/feed-does-not-outlast-its-hosts.md).

The same check read both fixes. It found only that the documents said 503 for the wait, where the code gives 504.

## The waits

| run | fault | failed checks | longest | known issue | `f7c2f21` |
|---|---|---|--:|---|---|
| 21 | `literal:two-coordinators+shard-leader` | `resend-5s`, all three `literal-*` | 10.8 s | [A group and a leader fail together](../bugs/group-and-leader-fail-together.md) | The same |
| 21 | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*` | 10.6 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md) | The same |
| 22 | `literal:three-coordinators` | `literal-outcome-5s`, `literal-lock-age-5s` | 10.6 s | The same | The same |
| 21 | `literal:power-but-a-store` | `literal-outcome-5s`, `literal-unlock-5s` | 10.5 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md) | The same |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, two `literal-*` | 20.0 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md) | The same |
| 33 | `power` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `resumes`, two `literal-*` | 6.0 s, and 7.0 for `resumes` | [Nodes start slowly](../bugs/slow-start-at-the-peak.md) | 5.4 and 7.1 s. **`outcome-5s` and `sticky-5s` held.** |
| 33 | `pause:everything` | `resumes`: buyers still gave up over 20 s later | | [Buyers give up after a pause](../bugs/buyers-give-up-after-a-pause.md) | The same |
| 34 | `pause:every-leader` | `resumes`: late buyers gave up | | It is judged by its answers | Also `unlock-5s`, for 16.5 s. 7,416,603 gave up in all. |

**Run 33's power cut was worse than in either earlier run.** The 162 nodes took 3.8 s to start, against 2.8 on `a5a4be66` and 3.0 on `6f9ad01`. `outcome-5s` failed in 6,117 cases, and 525,634 buyers gave up.
The host took under a core while sales resumed. Each build has had one run, which cannot tell a slower build from chance.

Its pause came 6 s after every node had restarted. About 16 s after the pause, nearly all of the recorder's checkouts timed out for a second, and no node logged anything. The host was taking 3 cores. The cause was not found.

## What passed

- **Run 31** again had its pause straight after the power cut. The longest wait there was 2.5 s and 6,411 buyers gave up, against 23.3 s and 504,133.
- **In run 21** `whole-old:decision` took 4.1 s, where it had once taken 5.05.
- **In run 24** groups were whole again within 56 s, and the latest timer was 4.7 s late. As before, **nothing was committed for 6.8 and 8.1 s** in `destroy-twice`, and no check counts that time. That is [a known wait](../bugs/group-and-leader-fail-together.md#in-the-recorder).

## Fresh seeds

These fall far short of the aim, which is 20,000 routine seeds and 2,000 of each other story.

| stories | seeds | runs | failed |
|---|--:|--:|--:|
| The four routine ones | 2,800 | 15,120 | 0 |
| The twelve others | 150 each, and 300 of `upheaval` | 2,633 | 1 |

Of the runs, 13,909 were on `ab39d0c6`, 1,283 on `545f08ee` and 2,561 on `3af17e4b`. Seed 5931123759350 of `upgrade` failed by [a mistake of the check](../corrected-checks/a-timer-fires-at-the-deadline.md), and is kept.
