# Reading registrars, farewells, restores and the last speed work

An independent check, by a model that wrote none of the code. Each change was read with one promise in mind. "By reading" means that no test was written for that suspicion.

## Found

| fault | evidence | state |
|---|---|---|
| [A timer that was planned under a layout from before version 13 could never end](../bugs/unregistered-timer-never-ends.md) | Two scripts failed: a gateway on an empty disk, and a cart that was under way during the upgrade. | Fixed in 8288c99e |
| The same, once `first_version` had been deleted from a new cluster's file | Real nodes refused the payment, and the timer stayed overdue. They now refuse the file. | Fixed in 0fd0963c |
| A restore dropped an intent without releasing its keys | By reading. Only timers that had to stay untouched could meet those keys. | Mended in 43a726f2 |
| A timer that a restore marks as failed keeps its pledges for good | By reading. It is one small hidden row in each of its partitions, for each cart that was open at the instant and paid for later. A script later showed that a lying store could fire it. | [Fixed](../timers.md#what-a-timer-leaves-behind) |
| [A hollow replica took its missed log from a peer that a founder had overruled](../bugs/a-copy-of-an-overruled-history.md) | A script failed: the founder took its own disk for an old one. | Fixed |

No story of the simulator upgrades a cluster, and the drill that does had no timers then. So no number of seeds would have found the first two.

## Tried, and held

| change | suspicion | why not |
|---|---|---|
| Registrars, f3ce5549 | `store add` moves a registrar, or two restores move one back to its stale rows. | Only the cluster file's stores count. A restore can only add to those, so the first of them never returns. |
| | A split reorders a cancellation and a setting of one name. | A registration has its operation's number, and the sort is stable. The new script covers a registrar that has been split. |
| | A registration shows in the feed, or changes an id's digest across the upgrade. | It is internal, and outside the digest. |
| The farewell, 4af2416e | A vote or a commit is missing from it. | It waits for an empty queue of batches, closes the open one, and has the holders whose decisions are queued or early. |
| | A later leader, or d786d35b, relies on one. | Only the very next term does. The earlier build finds no such closing, and reads every feed. |
| | An heir's leader with a stale layout passes for the first. | Its seals still count, so it copies nothing. |
| Restores, up to a7947d4a | An undone commit reaches a shard before an earlier one that is kept, or a rerun fails the wrong timer. | Both wait for the same watermark. A rerun sees every undone commit again, in order. |
| | Pruning or a rerun of `export` deletes a file that is not ours. | A draft needs an exact name of ours, a plain number, a regular file and an hour. An export removes three names in its own directory. |
| Version 13, 26d73934 | Carts go wrong while two builds serve. | Run, below. |
| Confirming only reads | An attempt with a cut or spared branch commits, or two of them wait for each other. | Its failure is never cleared, and it queues out of order only while it holds nothing. |
| The feed's backlog, 43a726f2 | Consumers with other filters or permissions skip or see each other's commits. | A backlog holds whole commits, and is filtered as it is taken. |
| Crowds in three clients | A call that has ended is sent. | Each end that is taken from has just been trimmed. |
| Pages of recent scans | A page is stale, or hides that a snapshot is. | It is kept only from one slice that saw no newer version, and any write in its partition drops it. |
| Log files that are allocated | A sync misses the file's metadata. | `fdatasync` covers what is needed to read the data. No power was cut on a real disk. |
| Paced ticks and gathered calls, 3c105297 and 210f673f | An entry or a call waits for a wake-up that never comes. | Every wait has a deadline, which the clock or the client's task is woken for. |
| Replicas opened side by side, dc2eccca, and the allocator | Memory outlives its thread's cache. | A cache has only free blocks, and gives them back when its thread ends. |

## Two builds under carts

Three hosts on one machine went from d786d35b to 0fd0963c, back, and up again, one at a time. Then the upgrade was finished, and each host restarted once more.
All the while forty buyers filled carts that lapsed after 0.1 to 1.5 s, each always under the same name, and paid for some.
Of 3,377 carts 2,087 were paid for. Every buyer's counter equalled her payments, no timer was left, and no node logged an error.
