# Three fresh seeds that waited, and those after them

On commits from `a1c49abf` to `bd1040b8`, 28332 runs of the routine stories and 12042 of the others had six failures. Three were faults of the simulator's readers. The others are the first three below.
The rest are from about 2700 runs each of `upheaval`, `heal` and `split` on `aedfa938`, and of `archive`, `carts` and `upgrade` on `fbbd0de3`. All are fixed, and in `regressions.txt`. None gave a wrong answer.

| seed | traced on | what happened | whose fault |
|---|---|---|---|
| `storm` 653759365263 | `72ddcd81` | Two of three coordinators rebooted. 0.3 s later a shard needed refounding, and one decision group would not speak for it. | [the nodes'](../bugs/restarts-are-noticed-late.md) |
| `slog` 5153753466167 | `72ddcd81` | A shard needed a `vouch`, and was between two bids at the deadline. | [the check's](../corrected-checks/a-shard-between-two-bids.md) |
| `upheaval` 5094632471402 | `aedfa938` | Two harmed disks and a newcomer, of five, waited for entries that one of them had lost. | [the check's](../corrected-checks/a-majority-waits-for-a-lost-entry.md) |
| `heal` 158628435312 | `aedfa938` | The leader of three was wiped while a newcomer was still copying. | [the same](../corrected-checks/a-majority-waits-for-a-lost-entry.md) |
| `upheaval` 715672687212, `heal` 158628434138 | `aedfa938` | A replica set aside a log that a founder had overruled, just after it had been replaced. | [the check's](../corrected-checks/an-overruled-former-holder.md) |
| `upgrade` 521801534498 | `fbbd0de3` | The same. | [the same](../corrected-checks/an-overruled-former-holder.md) |

A pass on later nodes shows only that the run has changed. So each corrected check was tried on the nodes on which its seed failed, and the nodes' fault has a script.

## Three more, not yet traced

The nodes of `fbbd0de3` ran 4,000 fresh seeds of each of `upheaval`, `heal` and `split`, 6,000 of each of `split-alone` and `reshape`, and 2,000 of each of `archive`, `carts` and `upgrade`.
Apart from the `upgrade` seed 521801534498, which was the check's mistake, **these three failed, and are not fixed**. They are not in `regressions.txt`. Each run ended before its history was checked.

| seed | message |
|---|---|
| `upheaval` 226765235150 | A node doubts its disk for the catalog, though it was merely restarted. |
| `heal` 5903437051289 | A node thinks that it has lost data, and it has not. |
| `heal` 903437050225 | A decision group's move had not ended after 60 s. |

They have [since been traced](../corrected-checks/five-seeds-that-failed-on-372662da.md).

The 20,000 routine seeds were not run. All 340 planted bugs that share one build were caught.
