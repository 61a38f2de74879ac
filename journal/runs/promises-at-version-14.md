# The check of the promises, on `aedfa938` and `fbbd0de3`

An independent check made these runs of `repeat.sh`, with their settings and seeds unchanged and without `CLAIM`, on release builds.
`fbbd0de3` adds [one fix](three-seeds-that-wait.md) to the nodes of `aedfa938`. Only run 21 was made twice, once on each.

**No run found a wrong answer, a lost commit or a crash. Runs 21, 22, 24, 33 and 34 failed on waits. Run 24 had passed in the last check.
In run 33's power cut, `outcome-5s` and `sticky-5s` have now failed twice in a row, though they held before `f7c2f21`.**

| run | build | settings | faults | calls | commits | buyers who gave up | exit | when last run | `f7c2f21` |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| surface | `aedfa938` | no load | | 627 cases | | | 0 | 0 | 0 |
| 21 | `aedfa938` | `RATE=0.2 REPLICAS=3` | 34 | 2,374,916 | 375,495 | 62,098 | **1** | 1 | 1 |
| 22 | `aedfa938` | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 14 | 1,984,156 | 236,007 | 371,095 | **1** | 1 | 1 |
| 24 | `aedfa938` | `RATE=0.1 CHANGE=true` | 10 | 1,772,929 | 244,714 | 5,485 | **1** | 0 | cannot run |
| 25 | `aedfa938` | the same, `replace-all:*` | 1 | 551,764 | 115,790 | 0 | 0 | 0 | cannot run |
| 23 | `aedfa938` | `RATE=0.2 GROW=10` | 12 | 612,545 | 84,733 | 0 | 0 | 0 | cannot run |
| 17 | `aedfa938` | `RATE=0.2 CHANGE=true`, `reshape:*` | 15 | 1,655,575 | 312,901 | 0 | 0 | 0 | cannot run |
| 31 | `fbbd0de3` | `RATE=0.5 REPLICAS=3` | 13 | 546,040 | 74,940 | 9,300 | 0 | 0 | 0 |
| 32 | `fbbd0de3` | `RATE=0.5 REPLICAS=5` | 15 | 653,524 | 100,175 | 24,620 | 0 | 0 | 0 |
| 33 | `fbbd0de3` | `RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init` | 15 | 854,335 | 124,178 | 222,363 | **1** | 1 | 1 |
| 34 | `fbbd0de3` | `RATE=1.0 REPLICAS=3`, meant to overload | 7 | 286,382 | 35,501 | 37,375 | **1** | 1 | 1 |
| 21 | `fbbd0de3` | as above | 34 | 2,262,645 | 360,180 | 57,556 | **1** | 1 | 1 |

The last column is from [the runs before that release](fault-tests.md#the-latest-results), whose `peak` was on `6f9ad01`. [The last check](promises-after-the-jam.md) explains the others.
Every run caught all of its planted violations: 47, or 71 with `CHANGE`.

**Not run: 11, 12 and 14 to 16 of `full`.** The surface cases and runs 17 and 22 to 25 were not run on `fbbd0de3`. No cluster had been upgraded, and none had more than one machine.

The runs of `peak` had the 32 cores of a quiet machine. The rest had 16, while other work could use the others and the disk.

## The waits

| run | fault | failed checks | longest | known issue | `f7c2f21` |
|---|---|---|--:|---|---|
| 21, both | `literal:two-coordinators+shard-leader` | `resend-5s`, all three `literal-*` | 10.7 s | [A group and a leader fail together](../bugs/group-and-leader-fail-together.md) | The same |
| 24 | `destroy-twice` | The same | 8.9 s | The same, and the next | It cannot run this fault |
| 21, both | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*` | 10.8 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md) | The same |
| 22 | `literal:three-coordinators` | `literal-outcome-5s`, `literal-lock-age-5s` | 10.7 s | The same | The same |
| 21, both | `literal:power-but-a-store` | `literal-outcome-5s`, `literal-unlock-5s` | 10.6 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md) | The same |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, two `literal-*` | 20.2 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md) | The same |
| 33 | `power` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, two `literal-*` | 6.0 s | [Nodes start slowly](../bugs/slow-start-at-the-peak.md) | 5.4 s. **`outcome-5s` and `sticky-5s` held**, and `resumes` failed. |
| 34 | `power` | `unlock-5s` and `literal-unlock-5s`, for one id | 5.2 s | None: it is judged by its answers | The same, for up to 16.5 s |

**In run 24**, coordinator 5 was destroyed. About a second later `kill:payments+catalog` took the leader of `payments-0`, and coordinator 11.
That left decision groups 1 and 5 without a majority for 8.0 s. Nothing was committed for 7.8 s, and service resumed within a second of the restart.
The seed does not decide who leads the catalog, so this run can pass or fail on one build.

**In run 33** the 162 nodes started in 2.3 s, against 3.8 in the last check, but the slowest outcome took 6.0 s in both. 5,824 outcomes were late, and 194,429 buyers gave up, against 525,634.
The coordinators' groups had their leaders within 4 s of the restart. **So the start explains under half of this wait, and the last two seconds were not traced.** The [1.5 s of listening](../bugs/slow-start-skips-the-listening.md) may be part of the rest.
Two of the recorder's samples of the machine were late in that time, by 0.9 and 0.5 s. The host took about one core.

## What passed

- **Run 33's pause** again followed a restart of every node. Nobody gave up for it, and `resumes` held in the whole run. One run does not close [that issue](../bugs/buyers-give-up-after-a-pause.md).
- **Run 34** passed `resumes` too.
- **Run 25** kept the feed while every node of a decision group was replaced.
- **In run 24** groups were whole again within 50 s, and the latest timer was 4.2 s late.
- **Two faults came close** in the first run 21: `whole-old:decision` took 4.8 s, and `starve:decision` 4.1. In the second they took 3.5 and 0.8.
- With no fault, run 32's median call took 48 ms, against 8, 26 and 13 in the other runs of `peak`. Each median is of under a hundred calls. The cause was not sought.

## The list

[The list of promises](../../testing/promises/promises.md) lacked N97 to N113 and S37 to S39. Only N98, N102, N103 and part of N104 have an independent check.
