# A shard's leader that went back by a moment forgot a vote

**How it showed.** A shard's leader votes for a sale, which is committed and acknowledged. Before the outcome reaches it, it is resumed from a snapshot of its memory
from before the vote, 100 ms earlier. It hears no follower for 150 ms. It then votes for a second sale of the same seat, which commits too.

**Cause.** A vote is only in the leader's memory, so no log or mark has moved. The [only evidence](resumed-snapshot.md) was the count of ticks that its followers echo. They had not heard
the vote, and a count can be made up. The same held for all that is promised from memory:

| who | what it forgets | what comes of it |
|---|---|---|
| A shard's leader | votes, outcomes that it has yet to log, the timestamps of reads | A seat is sold twice, or a read misses a sale. |
| A decision leader | the numbers of its attempts, and aborts, which leave before the log has them | One attempt's vote counts for another, or an attempt that was undone commits. |
| The catalog's leader | the timestamps that it has issued | They are issued again, and reads miss commits. |
| Any coordinator | the numbers of its requests and batches | One request gets another's answer. |
| Any replica | its latest acknowledgments, and its vote in an election | A commit is lost. |

**Fix.** Each of those was written to a connection, so the evidence is kept there, once for all of them (`crates/server/src/network/receipts.rs`).

- Every write begins with a *serial*, which covers the time and content of all writes to that peer so far. The peer quotes the last that it has had in each of its own writes,
  and in a *receipt* that opens each connection. Nothing is sent before that has been checked. So a machine that has gone back exchanges no message with any node that has heard from it since,
  however little it went back, and whatever it has done meanwhile.
- Serials are sealed with a secret of the process, so one that it does not remember is proof, even from another team's store. The process has its witnesses speak against its disks, and restarts.
  Nothing in its memory survives, and each of its replicas catches up before it takes part.
- The first nodes that it talks to may have heard nothing. So a node also watches for its wall clock to jump ahead of its monotonic one, by 5 ms or more (`crates/node/src/resumption.rs`).
  That is only a hint. Its leaders give up their terms, it makes its connections anew, and it takes no part for 250 ms, in which the receipts arrive.

What is left is [a snapshot that nobody present saw go further](unseen-snapshot.md).

**Tests.** `gone_back::a_shards_leader_that_is_resumed_just_after_a_vote_does_not_sell_the_seat_again` is the first case, and `testing/sim/tests/scripted/resumed.rs` has the others. The simulator
models the receipts. The real ones have unit tests, and `a_process_that_has_gone_back_finds_out_before_it_hears_or_says_anything_more` runs them on sockets. 
In about one storm in seven, random seeds now try to take a machine back by 0.5 ms to 1 s. The snapshot comes from a second run of the seed.

**Cost.** About 45 bytes and a checksum for each write between nodes, and up to 16 KB for each peer. A node that dials waits one round trip before it sends. A clock that is stepped ahead, or a virtual machine that
was suspended, costs the node's groups an election. A jump within 30 s of another is ignored. The peer protocol changed, within the unreleased version 6.

**Considered and dropped.**

- *A new term after every new connection.* Each restart of any node would cost elections everywhere, and a hostile store could depose coordinators at will.
- *Having a follower confirm each vote.* It adds a round trip to every commit, and does not close the gap: one follower can confirm the first vote, and the other the second.

**Who tried to break it.** An independent check took real processes back 59 times, with their memory and files, by 3 to 300 ms and with no hint from the clock. Each was exposed within about 20 ms,
and of 3,246 sales none was lost or made twice. It found three faults, which are fixed. After a jump of its clock a node dialled idle peers too late. A second, idle connection survived a resumption, and was used without a
new receipt. And a clock that was stepped every second kept a group from serving for a third of the time. After those fixes, 109 more resumptions were clean.
