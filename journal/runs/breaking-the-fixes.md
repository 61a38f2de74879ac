# An attempt to break the fixes made since f7c2f21

An independent check read the fixes for wrong answers at `5a89260`, and tried them on real processes of a debug build, on three cores of a busy machine.
It also wrote the six fixes below, which nobody else has reviewed. Each has a test that was seen to fail without it.

## Found and fixed

| what happened | fix |
|---|---|
| **An old disk started as sound.** The node had run meanwhile on another disk, with another runtime directory. The old disk's record led to its own stale witness. f7c2f21 called the same disk lost. | [A start looks in the default places too](../bugs/deleted-witness-goes-unnoticed.md), and believes none if several have witnesses. |
| **A resumed process still answered.** After the generation id had changed, 4 of 120 commits without an id got "unknown", with an id that an API thread had just drawn. After a real snapshot another transaction could have that id. The collision itself was not reproduced. | The API asks the hypervisor before it begins any response. |
| **TypeScript committed part of a transaction.** A body used `forEach` with an async callback, and the buyer paid for three seats and got two. | A body that returns before its reads are answered commits nothing. |
| From plain JavaScript, `add(partition, key, -1, 0, 100)` dropped its bounds. | Options must be an object. |
| The headers `Transaction_Id` and `TransactionId` were dropped, so a resend counted twice. | Separators do not count in those names. |
| After a program had cancelled all of its tasks, `AsyncClient.commit` never returned. A batch stayed open with no task to send it. | A batch ends in its task's callback. |

## Not broken

| subject | tried |
|---|---|
| Format 12 | 26 starts with a kill set at some rename, sync or unlink, of which 22 were killed. f7c2f21 then ran if no directory had been raised, and otherwise refused and changed nothing. Two nodes upgraded on full disks. |
| A stranger's files | Logs and runs in a directory with no owner, or with our identity, and kills among the renames. All were kept, in 12 of 12 runs. |
| The saved clusters | The check fails if a run is deleted. Two archives pass with the nodes' clocks 400 days on. A trial with zeroed logs was stopped before its verdict, and the planted decoders were not run again. |
| Losses | One outlasted the replacement of all three disks in turn. Once cleared, it was not brought back by a member that had been away. Ordinary kills reported none. |
| Resumption | No outcome, read or readiness left a resumed process, in 15 rounds. |
| Stale envelopes, dates and timestamps | Reading found nothing. 765 simulated runs passed: 40 seeds from 12000077000000, 300 of `tangle` from 77000000, and 200 of `chronic` from 5000077000000. The usual stories, for 300 seeds from each of the last two, were stopped by a time limit with no verdict, the groups of five twice. |
| Batches and JSON | One id 200 times, and with 99 contents. 4,096 and 4,097 members, malformed ones, mixed permissions, a token revoked in flight, 16 spellings of numbers and 11 of conditions. No rejection was seen to change anything. |
| Python | 6,000 commits from threads and tasks, with cancellations, ten forks, two coordinators paused and one killed. Every answer agreed with the store. One child's commit raised an error, probably from the pause. |
| Queues | Each recipe took 5,601 items exactly once, with up to 130 in a commit, two workers and three kills. |
| Go and Java | Reading found no way from "unknown" to an abort or a rejection. Only the conformance suite's tests of data were run. |

## What remains

- A witness of another user, or in a place that is neither recorded, named nor a default, is not found. So the manual again asks for the same place at every start.
- A stranger's logs and runs are deleted if they are copied, without their `identity` and `owner.…`, into a directory that has our `owner.…` and no `identity`. They look like a replica's own files after it has lost its identity.
- On a full disk that has no ballast left, an upgraded node waits for room before it starts. f7c2f21 started there. Nothing is lost.
- The other clients do not notice a task or a thread that a transaction's body has left running. Its late write fails, but the earlier ones commit.
