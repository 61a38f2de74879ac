# Groups of twelve on one machine

[The peak was no longer carried](second-fixes-after-372662da.md#what-they-cost) with the default groups. A sixth of the logs' bytes [were waste](../bugs/wide-groups-pack-loosely.md). The rest is the price of twelve copies, in the disk and in the coordinators' cores.

All runs are `ledgerline bench workloads/peak.toml --shape brambleway` on one virtual machine of 32 cores, of which the coordinators share nine. *In memory* is `TMPDIR=/dev/shm`.
Every audit was clean. With twelve, the second audit, after a restart, was left out. Waits are in ms, and *host* is the seconds that the cores waited for it. These builds had no [tallies](../tallies.md).

## Finding the cause

With `--accounts 1000000 --time-scale 0.17`, and switches in one build. Each variant ran once, so only the bytes are sure.

| | median | p99 | bytes of log for a commit | coordinators' cores | host |
|---|--:|--:|--:|--:|--:|
| `372662da`, groups of five | 23, 26, 15 | 163, 60, 28 | 4,700 | 8.4, 7.0, 7.5 | 1, 36, 5 |
| Twelve, as it was | 298 | 794 | 10,700 | 8.7 | 20 for both |
| That, in memory | 48 | 157 | 10,800 | 8.4 | |
| Zstandard on another thread | 869 | 5,349 | 8,900 | 8.2 | 20 for both |
| That, with eleven cores | 349 | 850 | 8,900 | 9.7 | |
| **Zstandard on the core thread** | 186 | 439 | 8,900 | 8.6 | 13 for both |
| That, with eleven cores | 300 | 871 | 8,900 | 9.6 | |

**Wrong guess.** We suspected seals and padding. A page for each of 5,300 syncs a second is 3% of the logs' bytes.
A profile of three coordinators, on a crowded machine, had no function of ours above 3%.

## The whole peak

| | before: `7eb10c7c` | `34bbe7e7` | `34bbe7e7` in memory |
|---|--:|--:|--:|
| Bought a second | 72,184, 69,890, 65,731 | 80,505, 80,611 | 81,200 |
| Gave up | 527,987, 686,152, 943,123 | 30,282, 22,033 | 0 |
| Median | 341, 423, 409 | 300, 469 | 75 |
| p99, bought | infinite | 8,080, 5,649 | 338 |
| p99 of the orders' syncs | 123, 164, 197 | 9, 11 | 2 |
| Coordinators' cores | | 8.6, 8.5 | 8.7 |
| Host | 23, 2, 5 | 9, 11 | 20 |

The first column is from another day. This time the disk took 910 to 1,060 MB/s throughout, and had no [slow spell](../a-slow-spell.md). **So the fix may explain only a part of the difference,** and a spell would still cost sales.
Between these runs `372662da` ran only 3.5 s of the peak, as a check of the host, with p99s of 31 to 37.

**What is left.** The coordinators' nine cores are full even with no disk, since each of them applies every commit. A real disk's syncs take the last of the margin. About ten threads then queue for a core,
and each step of a commit waits there: a timestamp took 37 ms, where `372662da` took none. The stores used 8 or 9 of their 15 cores, but the two short runs with eleven for the coordinators disagree, so the shares were left alone.
Twelve machines were not tried.

## Without five of the twelve

`cargo xtask chaos --shape medium --minorities` ran three times, on a machine whose cores and disk other work was filling. No answer was wrong.

| build | slowest of 37 recoveries, s | verdict |
|---|--:|---|
| Release, before these fixes. A kill's own time did not count yet | 4.6 | Passed |
| Debug, `6e640aac`, with a load average of several hundred | 17.5, and then 7.7 | **Failed** |
| The same, with about a hundred | 3.0 | Passed |

In the failure, every group had its leader 2.1 s after the fault, at the first election. But the shared disk stalled: single syncs took up to 5.8 s, and each of three logs that we looked at spent 17 or 18 of the next 19 s in its syncs.
With seven of twelve every commit waits for the slowest of them. So the test needs the disk to itself.
