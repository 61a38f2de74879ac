# raft-rs, behind one wrapper

**Problem.** Every group needs consensus, and the whole must run in a simulator from one seed.

**Options.** These figures are from a trial of the libraries before the project began, not from this code.

| | CPU for an entry, three nodes | does its own I/O |
|---|--:|---|
| raft-rs 0.7 | 3 to 5 µs | no |
| openraft 0.10 | 49 to 66 µs | yes: a simulator must supply an async runtime |
| our own | not tried | no |

raft-rs won on both counts. Writing our own would have spent the effort where we have no new idea.

**What we do not let it do.** `crates/replica` is the only crate that names it.

- *Forward proposals or reads.* Our wire format cannot spell them.
- *ReadIndex.* A repeated request can give a stale read, and followers answer only after their disk
  does. Our confirmation is one message each way and touches no disk.
- *Time elections.* Its timer draws on randomness that cannot be seeded, and we wanted to stand within
  100 ms when a leader's socket closes.
- *Batch appends,* which corrupts them when messages are lost.

**What Raft assumes away** is a disk that forgets. `rejoin.rs` adds that. Naming both ends' incarnations
in each message was not enough on paper: a delayed greeting from a dead process would make its old
acknowledgments acceptable again. So each end also counts the changes that it has seen (`link.rs`).

**Wrong guess.** We thought that reading the library's source had found all its traps. The simulator
found another within minutes: standing for election just after a snapshot panicked.

**Still a cost.** A leader applies only what it has synced itself, so a slow leader must hand over.
