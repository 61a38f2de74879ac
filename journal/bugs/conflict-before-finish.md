# `conflict`, though nothing that was read had changed

**How it showed.** A payment changed a balance, and a refund that had already been acknowledged changed it back. A commit that rested on the balance was
told `conflict`. In one recorded run 1,368 of 75,265 conflicts were false. [Scans had the same fault](false-conflict.md).

**Cause.** A shard compared a read with its newest rows even while undecided attempts held its keys, so that the reader of a busy counter need not wait.
But such an attempt may have committed already, and the rows then show a state that the request never overlapped, or that never existed.

**Fix** (`crates/participant/src/branch/read_check.rs`). A difference is a conflict at once only if it remains however the holders end:

| what has changed | why nobody can undo it |
|---|---|
| a key or document that the read returned | The answer has its version, which never returns. |
| a ledger's entries | They are never removed. |
| a new row within the page, or a key that was absent | Only a writer could delete it, and none holds it. |
| a balance | It is out of reach of all the pending additions together. |
| anything else | No attempt holds a key that the answer depends on. |

Otherwise the branch waits for the key, exactly as it always has when a held read is unchanged. It holds nothing meanwhile, waits only where the order of shards allows, and takes
its turn in the queue if it is overtaken once. So there is no new way to deadlock or starve. It also waits if a holder could still commit into the snapshot itself.

**Test.** `testing/sim/tests/scripted/conflicts.rs`. Four stories fail without the fix. Two more show that a certain conflict is still said at once, and that the reader of a
balance that never rests gets its answer. The checker now demands an instant at which a read would have answered differently: on the old code, 5 of 266 `tangle` runs fail that.

**Cost.** The losers of a race for a seat are refused as early as before: their key has a new row or a new version. A reader of a balance with undecided payments in both directions may
wait for a commit or two, and holds up new payments to that account for as long. If such a payment is in doubt, the reader gets `busy` after two seconds, where it got `conflict` at once.

**Not chosen.** To wait for every holder is simpler, but each reader of a hot counter would then stop its buyers.

**Checked.** An independent check read the rule for each kind of answer, and found no false conflict and no cycle of waits. On real processes, readers of a balance with constant payments both ways
never got `busy`, and waited for 0.32 s at most. That account's payments fell by 13%, in one run on a crowded machine, while its readers committed six times as often.

**In a race** (`hot-section.toml`), the racers' p99 was 19, 19 and 16 ms with this and the other fixes, against 15, 17 and 15 on `714682b`. As many branches were undone
for each refusal as before, 1.50. See [the benchmarks](../runs/benchmarks.md#what-the-fixes-cost).

An independent check ran its script once more, unchanged, after the fix, and it passed.
