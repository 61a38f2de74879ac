# Rolling upgrades

**The problem.** The upgrade from f7c2f21 stops every process: that build refuses any other protocol, and the next one marks each directory at its first start.
A released build cannot be changed, so whatever the next upgrade needs of the older side has to be in this one.

## The design

The layout has two cluster versions, and `upgrade finish` raises one after the other.

| version | once it is raised |
|---|---|
| `required` | A node that takes up the layout first syncs an empty file `version-N` in its data directory. A build without that version stops, and will not start there. |
| `active` | Nodes may send and store what is new. It is raised only when every node has reported a layout with the required version. |

A hello names the protocol of the version that its sender requires. So an old build is refused even on an empty disk, and a new build on an empty or old disk
writes the file before it takes a message from a coordinator. Nothing runs on the commit path.

## Options

These were decided by argument. Only the chosen ones were built.

| choice | instead of | why |
|---|---|---|
| Two steps | One version in the layout | A node that has the layout could send a new entry to one that has not, which could then be rolled back over it. |
| One file for the node | Raising each replica's `identity` while it runs | The scrubber and the steward compare that file with what they read at the start. Spares have none. |
| Every node must answer | Finishing without those that are away | One of them may still have the old build. The price is `host remove` for a dead host. |
| Only a coordinator's hello raises a node | Any peer's | A store node that was taken over could shut out the nodes that are not upgraded yet. The price: if all coordinators go back to disks from before the finish, they refuse the stores until one of them is given the file. |
| The core thread syncs the file | A job | It happens once in an upgrade, and no message can then overtake it. |

## What the next build must do

- Raise `ClusterVersion::NEWEST`, and use each new message, record or field of the layout only where `versions.active` allows it. An older leader would drop a field that it does not know.
- Give a replica's `identity` the new format only on a node that requires it.
- Have a new or restored cluster begin at its own version. Today both begin at 12, which is all that there is.

## Measured

There is no next build yet, so `node --rehearse-next-version` has this one claim version 13. **That tests the steps and the refusals, and no difference between two encodings.**
The simulator's story `upgrade` takes the two steps under faults, or stays at the earlier version. It has only one build, and the file and the hello belong to the server.

`testing/drills/upgrade.py` restarts five hosts three times each and finishes, with all nodes and the load on six cores of a busy 32-core guest. Both audits passed.

| checkouts a second | gave up | p99 in each 10 s | `upgrade finish` |
|---|---|---|---|
| 10,000, on a cluster that f7c2f21 made | 0 | 8 ms before the restarts, 14 to 20 ms during them, and 17 and 25 ms afterwards. The longest took 88 ms. | 0.12 s |
| 30,000 | 452,367 | 439 ms in the first 10 s, before any restart. Then over 1% gave up. | 0.65 s |

The second rate was more than those cores could carry. It shows only that an upgrade under overload finishes and loses nothing.
In the first run, the cluster served again 2.1 s after f7c2f21's nodes were told to stop.

## Version 13, and two real builds

Timers' [registrars](bugs/lying-store-fires-a-cancelled-timer.md) were the first change that needed a version. Settings are registered once 13 is required, and endings once it is active.
A replica's `identity` stays at format 12, since `version-13` already shuts older builds out.

A new cluster must begin at 13, so its file has `first_version`. To have `bootstrap` finish an upgrade would have left out restores and the simulator.
The price, which was seen only afterwards: f7c2f21's commands refuse that line, even in the file of a `dev` cluster. The changelog has the step.

`testing/drills/upgrade.py NEW --from OLD` took five hosts from d786d35b to 43a726f2, back, and up again, at 10,000 checkouts a second on six cores. It was run once.
Nobody gave up, and the audit passed. The p99 was 118 and 28 ms before the restarts, 31 to 157 ms during them, and 20 ms afterwards. `upgrade finish` took 0.14 s.
Meanwhile 1,047 timers of one name were set and cancelled, and as many others fired, each once.
