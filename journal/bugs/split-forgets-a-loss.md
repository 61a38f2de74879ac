# A split forgot a loss

**Found by** an independent check of healing and growth.

**How it showed.** A shard with a standing loss was split, and rightly kept its files. Its leader was restarted. The split became `done`, the record went with the files, and `status` exited with 0.

**Cause.** The catalog asked whether the parent's leader reported a loss. With no leader in the census, none did.

**Fix** (`has_no_loss` in `crates/coordinator/src/catalog/successions.rs`). No member may report a loss, and those that report must be a sound majority, or else all of them. Only reports from after the decision count.

We first meant to demand a leader that reports none. But a parent that loses its disks after the decision never has one again, and would keep its nodes for good. Once all its nodes answer, no file has a record that could be lost.

**Every other place that deletes a file or forgets a loss** was read for the same mistake, and none has it.

| what goes | the evidence |
|---|---|
| A former holder's files and notes | A leader that serves and reports no loss, and a newcomer that reports being sound. |
| A cancelled heir's files | An heir's own report or an operator's order, and a parent's fence that is not retired. |
| A table or set-aside files, for a copy | [A majority's recent word, and the source's check](repair-deletes-last-good-copy.md). That page also has logs, runs and strays. |
| A loss | A note that an operator has cleared it. Notes only grow, and outlive a directory that starts afresh. |

**Cost.** A parent whose majority is down between the decision and the end keeps its nodes until they are started, on empty disks if need be. The heirs serve meanwhile.

**Tests.** `estates::a_parents_loss_stands_through_restarts_and_silence_until_it_is_cleared`, which also restarts the catalog, with the planted `silence-clears-a-parents-loss`.

**The script** still restarts the parent's leader while the split waits. The followers' reports now hold it.
