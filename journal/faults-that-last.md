# Faults that last, in the simulator

## The problem

Three bugs that lose or repeat commits were found by reading, after tens of thousands of seeds had passed: [a payment applied twice](bugs/parked-payment-is-applied-twice.md),
[a split that copied a deleted table](bugs/split-copies-a-deleted-table.md), and a move that dropped the second copy. No story limited a disk's size. A storm's faults mostly last under four seconds,
and a replica gives up its table only after ten, and only if that table is a quarter of its disk. The stories that move replicas also excused a group that waits.

## Options

| option | verdict |
|---|---|
| More kinds of fault in the storm | Every old seed would get other faults, and the tables would still be too small. Not built. |
| A story of its own, `attrition` | Chosen. The others keep their seeds, and this one can demand more, since it harms one disk in a round. |

Its kinds of trouble were chosen with those three bugs in mind. Which replica, which change, the load, the lost disk and all the times are drawn.

## Evidence

Of the 136 runs of `--first 0 --seeds 100`, none fails on the mended nodes. With each fix taken out:

| planted | runs that fail | how |
|---|---|---|
| `adopted-commit-applied-twice` | 27 | A shard reports lost commits. |
| `split-loses-a-deleted-table` | 6 | Two histories are not serializable, and four changes are cancelled. |
| `move-ignores-a-laggard` | 2 | The move never ends. |

These counts are from before a newcomer could inherit its predecessor's files. That alone saves those runs, so the last planted mistake now takes out both defences.
