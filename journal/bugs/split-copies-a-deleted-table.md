# A split copied a deleted table

**Found by** an independent check of healing and growth.

**How it showed.** One follower's disk filled, and it deleted its table to make room for a copy. `shard split` exited with 0, and 75 of 150 acknowledged orders were gone, with no loss on record.

**Cause.** The replica emptied its table and kept its place in the log. Any replica within 64 entries of the end of its own log supplied the heirs. So an heir was given no rows, as the whole shard at a genuine point of the log.

**Fix.** `Replica::table` stops the node if the table has been given up, so no caller can take it for an empty one. Whoever gives data away asks `has_whole_table`: the replica is sound, has not forked, and is whole even after a crash.

| who reads | now |
|---|---|
| A split or merge | Needs a whole table, and [a replica that keeps up with its leader](emptied-replica-cancels-a-split.md). |
| A backup | A hollow replica told where its table ended, and lent its old checkpoint. That was true but old. It now says "not yet", and another is asked. |
| A digest | It hashed the empty table under the old index. It now answers 503. |
| A peer's copy | Unchanged. It takes only a checkpoint that reaches its own log, and a table that is given up has one at index 0. |
| A read or an export | Unchanged. Only a leader that serves answers, and a hollow one does not. |

**A race between threads,** which two readers saw in the same file. `Source::supply` looked at its scan's result twice. If the job ended in between, and the heir had been led past the scan's point, old rows were labelled as current.
The result now comes through a channel, so it can be taken only once, and a chunk is used only together with its point. It was never reproduced on real processes.
We went through all else that a job shares with a replica's thread. Every other result comes back as a message. A fetch's pin, the count of fetched pieces and the list of damaged trail files are each read once for a decision,
and the flags for damage and abandonment only ever go one way.

**What we rejected.** Setting the applied index to 0 with the deletion would make the replica look as it does after a restart. But its owner's state would have to go back too, and with it what the replica can tell a roll call.

**Cost.** An heir that asks such a replica first waits about half a second before it asks the next.

**Tests.** `testing/sim/tests/scripted/estates.rs`, with the planted `deleted-table-supplies-an-heir` and `hollow-replica-begins-a-backup`. The unit test in `estate.rs` gives the second look what the race gave it.

**The script** still reaches its scene: it requires that the follower has no table when the split begins.
