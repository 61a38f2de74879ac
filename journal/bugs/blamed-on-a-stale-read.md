# An operation was blamed though the reads were stale

**How it showed.** Ann has 10 exactly while a bill is unpaid. A transaction that rested on "unpaid" and spent her 10 was told
`insufficient_funds` in 317 of 587 tries, with no fault. No serial order gives that answer. The simulator's checker accepted it,
because it let each read be good at an instant of its own.

**Cause.** Each shard judges its own part, at its own time. There were three ways for those times to differ:

1. One shard refused, and another confirmed a read later, when it had become good *again*.
2. Two shards both refused. Neither kept its reads, so each could be good only while the other's operation would have succeeded.
3. A shard's leader confirmed a read and was then fenced, so that its successor could change the key before the refusal.

**Fix** (`crates/coordinator/src/decision/leader/blame.rs`). A vote now says whether any key of its reads has been written since the snapshot. If none has, the reads were
good all along, and a single refusal stands as before. Otherwise, or if two shards refuse, the transaction has a second attempt. In that one
a branch that fails holds its reads and the keys that the failure rests on, as a vote does, so once all have replied everything is true at once. It takes
its keys in the usual order, so it can close no cycle. An attempt with a fenced vote starts again.

**Test.** `testing/sim/tests/scripted/blame.rs` has a story for each of the three, and each fails without the fix. The checker now demands one instant for the
failure and all the reads, and that these instants respect real time. It judges every story, and the new `tangle` story, which holds back messages around changes of leader.

**Cost.** Nothing for a commit but a byte in each vote, and nothing for a buyer who is told `conflict` or is refused by one store. In the cases above
the answer takes one more round of messages, and the failing branch waits for undecided additions to its counter, so it can end as `busy`. The protocol has changed:
a stage request and a vote have one more field, and there is a new reply.

**Not chosen.** To run the failing branch again after the others have voted mends only the first case. It also either waits out of order, which
can deadlock, or does not wait, and can starve. To have every failing branch hold its keys would make a sold-out counter's buyers wait for each other.

**Checked.** An independent check moved three stores in step on real processes, calmly and with pauses that deposed leaders. Its transactions rested on a filtered scan, a key or a
balance, and failed in one store or two. None of 24,000 got a false reason, where 714682b gave two. 5,000 fresh `tangle` seeds pass.

An independent check ran its script once more, unchanged, after the fix, and it passed.
