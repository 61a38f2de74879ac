# Tuning, and the last checks

What `710a353a` to `945169bc` changed, what was checked on those final nodes, and what is left. Each link has its own runs.

## Figures

| | measured | goal |
|---|---|---|
| [The peak](the-last-timings.md#the-whole-peak) | p99s of 220, infinite and 1,165 ms. In the second the host took 5.7% of the cores, and **409,936 buyers gave up**. So did those of `372662da` on a host as busy. | 50 ms, and nobody |
| Its best second | 75 ms. A commit waits for six syncs in a row, and a loser commits twice. Worse seconds come when [the host's disk](../slow-spells-of-the-host.md) passes less than we write. | |
| [Own ids](../many-groups-on-one-disk.md) | At 0.6 of the peak, 292,000 gave up before and none after. The p99 is still 0.5 to 2.7 s. | 50 ms |
| [Claims](the-last-timings.md#claims-sql-and-slow-disks-on-9424c5dd) | One block: 659, 72 and 101 ms. The race: 85, 34 and 38. | 50 ms |
| A power cut that kills a machine, with syncs of 80 ms | No sale in 8 s, 5.8 s and 5.3 s | 5 s |
| [Faults under load](the-promises-on-twelve.md) | No wrong answer and no lost commit. With 204 nodes on 24 cores, power cuts took 7 to 10 s, and at 0.8 of the peak **a backlog never cleared**. That is not traced. | 5 s |
| Many machines | Not run again. The last figure is [244,000 a second](../where-the-time-goes.md). | 500,000 |
| The manual | About 31,000 words, from 41,500 | 32,000 |

No tuning lowered the peak's usual latency. [A head start for losers](../a-head-start-for-losers.md) and [tighter packing](../flushes-that-fall-behind.md) lost, and both profiles are flat. Fifty needs fewer syncs in a row, which is a change of the protocol.

## Fixed

- Wrong answers: [a claim missed a refund](../bugs/claim-misses-a-refund.md), [another lost its seats in an upgrade](../bugs/claim-loses-its-seats-in-an-upgrade.md), and [SQL could commit without its sale](../bugs/sql-after-a-rollback-commits-alone.md). [A reviewer](a-last-look-claims-sql-and-traces.md) found one more of the first kind and of the last, and those fixes have had no review.
- Stoppages: [a power cut while two losses heal](../bugs/power-cut-while-healing-two-losses.md), [an unfinished refounding](../bugs/unfinished-refounding-stops-a-shard.md), and [a survivor that copied from itself](../bugs/survivor-copies-from-itself.md).
- [An added group](../more-decision-groups.md#who-must-hear-of-a-new-group) could drop log that a reader wanted, and [flushes that rested together](../flushes-that-fall-behind.md) fell behind together.

Newly known and open: [a silent loss when half the coordinators and two replicas have old disks](../bugs/unnoticed-old-majority.md#a-replica-that-does-not-know-what-it-has), and [a leader that stays away from its home](../bugs/resting-leader-stays-away-from-home.md).

## Checks

| check | build | result |
|---|---|---|
| 5,000 fresh routine seeds, from 700495012152 | `945169bc` | 26,999 of 27,000 runs passed. The other was [a slow copy that the check gave up on](../corrected-checks/a-copy-in-tiny-chunks.md), and passes with the mended check. |
| `cargo xtask plant`, in 25 minutes | `945169bc` | 589 of 590 were caught. `export-waits-for-nobody` had rested on seeds, and a later wait hides it at any pinned snapshot. It now has a script, which catches it. The whole was not run again. |
| 150 fresh seeds of each of eleven other stories | `710a353a` | Five of about 2,200 runs failed. Two were bugs that are named above, and two were the checks' ([one](../corrected-checks/more-groups-than-places.md), and by its look [the other](../corrected-checks/timers-at-the-five-seconds.md)). `outages` 567967513938 looks like [a power cut in a move](../bugs/power-cut-in-a-move-stops-sales.md), but is not traced. |
| All 318 scripts of `testing/defects`, at a load average near 100 | `710a353a` | 304 passed. Five more do now that [their scenes are mended](../corrected-checks/five-scripts-without-a-verdict.md), and `large-entry-deposes-leader` did in a second run, at half the load. Five are known issues. |

**Three scripts have no verdict,** in three or four tries each on a busy machine: `cold-replay-never-ends`, `firewall-forgets-idle-links` and `jam-after-outage`, which ran out of time.
`claims` seed 816042793171 fails on dates under two wrong clocks of three. It looks like the check's error, and is left.

## CI

A run of `710a353a` filled a disk that had about 20 GB free, and never ended. CI's builds now have no debug information, and take 7 GB. Passed tests' folders are removed.
The simulator is linked with thin LTO there, which took 24% off the CPU time of 64 runs.

With the fixed seeds beside the known issues, two fresh clones passed in 17.6 and 16.0 minutes. But one known issue's script, and then two, reached no verdict. So the seeds now run before them, and a whole run in that order has not been timed.

## Not done

- 20,000 routine seeds, and 2,000 of each other story.
- The peak for ten minutes, which would not fit on the disk, with `--secure`, or beside a feed and an archiver. Its one run without five coordinators lost a third of the cores to the host, and so shows nothing.
- Three sweeps. [The one that ran](the-last-timings.md) timed out after two rates, and batched PostgreSQL was quicker at both.
- The surge's goal, and the five bugs of overload.
- Three runs of CI in a row within 18 minutes.
- [One wait for an operator](../bugs/needless-two-histories.md) that `c05bddb9` met less often.
