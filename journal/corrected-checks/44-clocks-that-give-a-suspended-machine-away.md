# Clocks that give a suspended machine away

A node now [steps down when its wall clock jumps ahead](../bugs/brief-snapshot-forgets-a-vote.md). The simulator's suspended machines woke with just such a jump, so tests of a leader that does not know it is deposed no longer had one.

| change | as strict? |
|---|---|
| Those scripts, the older ones in `gone_back.rs`, `tangle` and replaced machines use `resume_unaware`, by which the wall clock misses the pause too. | Their demands and timing are the same, and the node has no hint, as before. Random pauses still give one. |
| `a_snapshot_that_nobody_present_saw_go_further…` moved to `resumed.rs`, where receipts are modelled. | It is still expected to fail. The same history with a store that has heard from the machine is a new test, which passes. |
| The check for idle throttling forgets which branches were answered when a coordinator's machine is exchanged. | It blamed a machine that came back for a reply that had gone to its successor (`cold`, 5990413389239). It holds again from the next reply. |
| The hand-made peer in `taken_over.rs` sends a receipt, and skips notes. | Otherwise it would be told nothing, and pass for that reason. |

An independent check found these right and needed. It found the random runs weaker by one history, a replaced leader whose clocks both miss its pause, which was an expected failure until [it was fixed](45-a-replaced-leader-is-back-in-the-random-seeds.md).
