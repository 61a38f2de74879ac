# The check of the promises, from `ba3270a2` to `a5a4be66`

An independent check made these runs of `repeat.sh`, with their settings and seeds unchanged, on release builds. Two fixes landed meanwhile, so there are three builds.
`7f749728` adds the bound on a replica's corrections to `ba3270a2`, and `a5a4be66` adds the rule that a missed log comes only from a peer of the same era.
A run was repeated only on a later build.

**No run found a wrong answer, a lost commit or a crash. Runs 21 and 22 failed on waits, so `quick` exits with 1. Run 31 failed on [a jam of 30 s](#the-new-wait-a-jam-at-half-the-peak), where it had passed before the release.**
Run 17 and the full peak, which had failed before, passed.

| run | build | settings | faults | calls | commits | buyers who gave up | exit | its last exit before |
|---|---|---|--:|--:|--:|--:|--:|---|
| surface | `ba3270a2` | no load | | 625 cases | | | 0 | 0 |
| 21 | `ba3270a2` | `RATE=0.2 REPLICAS=3` | 34 | 2,287,008 | 366,962 | 72,690 | **1** | 1 |
| 22 | `ba3270a2` | `RATE=0.2 REPLICAS=5 LAYOUT=init` | 14 | 1,940,248 | 229,904 | 352,426 | **1** | 1 |
| 24 | `ba3270a2` | `RATE=0.1 CHANGE=true` | 10 | 1,562,896 | 228,669 | 1,565 | 0 | 0 |
| 17 | `ba3270a2` | `RATE=0.2 CHANGE=true`, `reshape:*` | 15 | 1,640,341 | 311,759 | 0 | 0 | 1 |
| 23 | `ba3270a2` | `RATE=0.2 GROW=10` | 12 | 611,915 | 88,231 | 0 | 0 | |
| 14 | `ba3270a2` | `RATE=0.2 REPLICAS=5`, `trap-two-old:*` | 2 | 184,087 | 32,332 | 0 | 0 | 0, on `6f9ad01` |
| 15 | `ba3270a2` | the same, for the catalog | 1 | 121,337 | 18,478 | 0 | 0 | 0, on `6f9ad01` |
| 21 | `7f749728` | as above | 34 | 2,292,197 | 361,785 | 62,237 | **1** | |
| 15 | `7f749728` | as above | 1 | 104,937 | 17,360 | 0 | 0 | |
| 24 | `a5a4be66` | as above | 10 | 1,509,061 | 222,571 | 1,847 | 0 | |
| 33 | `a5a4be66` | `RATE=1.0 SHAPE=brambleway REPLICAS=5 LAYOUT=init` | 15 | 754,986 | 110,693 | 74,826 | 0 | 1, on `6f9ad01` |
| 31 | `a5a4be66` | `RATE=0.5 REPLICAS=3` | 13 | 675,246 | 96,560 | 569,094 | **1** | 0, on `6f9ad01` |
| 32 | `a5a4be66` | `RATE=0.5 REPLICAS=5` | 15 | 625,551 | 97,351 | 43,109 | 0 | 0, on `6f9ad01` |

The earlier exits are [those of `2d603e10`](promises-on-the-final-build.md), or [of `6f9ad01`](fault-tests.md#the-check-of-the-promises-on-6f9ad01) where it says so.
The calls and commits are the recorded ones, and the buyers those of the background load. Every run caught all of its planted violations: 47, or 70 with `CHANGE`.

**Not run: 11, 12 and 16 of `full`, which have most of its faults, and 34 of `peak`.** The surface cases and runs 14, 15, 17 and 21 to 23 were not run on `a5a4be66`.
Every cluster began at version 13, so none was one that had been upgraded.

The runs of `peak` had all 32 cores of one machine, with light other work on half of them. The rest had 16, while CI used the others and shared the disk.
By a mistake, the first run 15 and the first 50 s of the second run 21 shared their cores. Their median calls with no fault took 31 and 38 ms, against 5 to 12 in the other runs on 16 cores.

## The new wait: a jam at half the peak

Run 31 failed `unlock-5s` and `literal-unlock-5s` for 399 ids and up to 23.3 s, and `resumes`, all in `pause:everything`. 504,133 buyers gave up in that fault. It breaks B18 and D47.
The run passed on `6f9ad01`, and no run of it is recorded since, so the change that brought this is not known. [The known issue](../bugs/buyers-give-up-after-a-pause.md#a-jam-at-half-the-peak) has the evidence.

## The other waits

| run | fault | failed checks | longest | known issue | on `f7c2f21` and `2d603e10` |
|---|---|---|--:|---|---|
| 21, both | `literal:two-coordinators+shard-leader` | `resend-5s`, all three `literal-*` | 11.1 s | [A group and a leader fail together](../bugs/group-and-leader-fail-together.md) | The same |
| 21, both | `literal:two-catalog`, `literal:two-coordinators` | All three `literal-*` | 11.0 s | [A majority of the coordinators is not enough](../bugs/coordinator-majority-is-not-enough.md) | The same |
| 22 | `literal:three-coordinators` | All three `literal-*` | 10.7 s | The same | The same, but for `literal-unlock-5s`, which failed for one id |
| 21, both | `literal:power-but-a-store` | `literal-outcome-5s`, `literal-unlock-5s` | 10.5 s | [A rebooted replica waits](../bugs/rebooted-replica-waits.md) | The same |
| 22 | `blackout-but-one` | `outcome-5s`, `unlock-5s`, `resend-5s`, `sticky-5s`, `goes-on`, `resumes`, two `literal-*` | 20.0 s | [Four of five wait for the fifth](../bugs/four-of-five-stuck.md) | The same |
| 21, the first | `whole-old:decision` | `literal-outcome-5s` for two ids, `literal-unlock-5s` for one | 5.05 s | None | **Neither run had it** |

In that last fault, all three coordinators of three groups are killed and started on old disks, where they rightly refuse to serve, and are then started on their good ones.
The groups had leaders 0.1 s after the last of those had started, and its logs took 0.8 s to read. Without the time in which the test withheld a majority, the wait was 2.0 s.
The second run 21 took 4.3 s there. [Earlier builds](fault-tests.md) have taken 5.04 s, and [9.0 s](promises-after-the-release.md).

## What passed

- **Run 17** met the scene that had failed: two coordinators died 0.06 s after a merge had committed. The longest wait was 3.0 s and nobody gave up, against 13.9 s and 155,442 buyers.
- **Run 33** carried 80,980 sales a second. Its longest wait was 4.1 s, after the power cut, of which the 162 nodes took 2.8 s to start. On `6f9ad01` it was 5.4 s.
  That is one run, so it does not show that [the slow start](../bugs/slow-start-at-the-peak.md) is gone.
- **In run 24** groups were whole again within 47 s, and the latest timer was 4.4 s late. As before, **nothing was committed for 6.8 s** in `destroy-twice`, in both runs, and no check counts that time. On `2d603e10` it was 8.1 s.

## Trials beforehand

These tried the scripts on crowded cores, with `RATE=0.002 TRAFFIC=0.1`, on working copies from shortly before `0fd0963c` and of about `3c105297`.

| build | run | result |
|---|---|---|
| The first | seed 1, `SHAPE=small`, 10 faults | Exit 3, for `literal:power-but-a-store` alone, with 24,095 commits. |
| The first | surface | **Case 15 failed**: others could read the empty file `version-13`. `3035575b` fixed that. The new case 40 failed, as it should before `0fd0963c` and `1cc7b943`. |
| `d786d35b` | surface 38 to 40 | Cases 38 and 40 failed, as they should. A paid cart lapsed in the restore, and a committed id was called `cancelled`. For this, case 38 left `identity` alone. |
| The second | surface 38 to 40 | Passed. |
| The second | seed 2, run 24's faults | **Failed** `restored` for one cart, where [the check was wrong](../corrected-checks/a-restored-cart-that-was-paid-for-later.md). Two `literal-*` checks took 8.5 s, when `kill:payments+catalog` struck while a coordinator was destroyed. The other checks of 5 s held. One planted violation found no suitable call in so little traffic. |
