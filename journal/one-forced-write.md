# One forced write

**Problem.** With votes forced to the shards' logs, peak had a p99 of 96 to 114 ms in its best full run.
A program that only sent that protocol's messages and forced its writes had 32 to 46 ms. Tuning could not
have left room for any work: 150 logs syncing on the critical path filled the disk's queue, and every
sync woke three processes with cold caches.

**The alternative** is the coordinator-log protocol. A shard's leader votes from memory, and the branches
travel in the commit record. The commit point does not move. Three ideas made it small:

- *Feeds.* A decision group numbers its commits for each shard. One number then says what a shard has, and
  so serves as the acknowledgment, the place to recover from, and the guard against applying twice.
- *Fences.* A new shard leader has every decision group log that its predecessors have no say. A deposed
  leader's vote or refusal is thereby harmless, so neither needs a quorum.
- *Rows ahead of the log.* The leader puts a commit straight into its table, and the log entry is those
  same bytes. That removed an overlay of unlogged versions, the intents in the log, and all of a follower's
  work but a copy.

**Numbers.** Full size, three runs each, in turns: [benchmarks.md](runs/benchmarks.md). The last commit
with two writes is `7757998`, and `e85a2c5` removed that design.

| | two writes (`967770a`) | one (`92f2eb6`) |
|---|--:|--:|
| p50, ms | 47, 54, 70 | 13, 11, 29 |
| p99, the worse of bought and refused | 2,417, 1,281, 4,227 | 50, 42, 733 |
| stores' cores | 15.0 to 16.5 | 12.0 to 12.4 |
| coordinators' cores | 5.0 to 5.1 | 6.1 to 7.4 |

The second column includes [waves](waves.md) and [fewer bytes](disk-bandwidth.md). The protocol alone took
p50 from 62 to 22 ms, in one short run of each on a busy host.

**What it costs.**

- A shard that changes leader needs *every* decision group. With one of them down, that shard cannot be
  read or written, where before only its keys in doubt were held. The requirements are still met, but the
  simulator had demanded more, and [that demand had to go](corrected-checks/README.md). We found no way round it:
  the new leader cannot know which keys the missing group's commits touched. [An attempt to log that](bugs/shard-waits-for-unrelated-group.md) when a group falls silent was undone.
- Every write crosses the disks three more times. Before compression, the logs went from 322 to 487 MB/s.
- A decision log now grows by 18 MB/s, so a coordinator that is away for seconds needs a snapshot.
- Replay evaluates a branch again, so a store type must give the same effects in every version.

**Wrong guesses.**

- That a leader which hears nothing during its takeover should stand aside. When a decision group was
  really down, the shard changed leader every second. Its followers now ask on its behalf.
- That the timestamp could be fetched alongside the later votes, and kept if it is above everything that
  those shards had seen. On paper a refusal, a reader and two commits then form a cycle. It was not built.
- That a read could wait for each holder of its keys, as before. On a counter with hundreds of holders
  that made reads cost more the slower they got. A read now waits for the latest one, and looks again.
