# Twelve coordinators with very slow disks split their votes

**How it showed.** A group of twelve replicas, whose syncs all take 3 s, lost its leader. In three runs of twelve in the simulator, no other served within a minute.

**Cause.** A candidate asks for votes only after its sync, and a voter answers only after its own. The others [waited for one sync of theirs](very-slow-syncs-elect-nobody.md#groups-of-five-and-more), and then for a second or two.
But a sync that queues behind others takes up to four times as long as one that does not. So the quicker replicas stood too, or began the next term just before the slower voters answered.

**Fix** (`crates/replica/src/replica/candidacy.rs`). Once an election has failed, a replica with slow syncs gives the next candidate four more syncs of its own, and after its vote gives the other voters four.
The wait is counted in syncs, so it ends at once when the disks recover, and it ends when a leader is heard. It changes only when a replica stands, never how it votes.

| seconds until a leader serves, the worst of 40 runs | before | after |
|---|--:|--:|
| eleven of twelve, syncs of 3 s | over 90 | 29 |
| eleven of twelve, 1.8 s | over 90 | 18 |
| four of five, 3 s | 40 | 42 |
| four of five, 1.8 s | 40 | 16 |
| four of five, 0.5 s | 5.9 | 5.0 |

The medians did not change.

**Test.** `twelve::eleven_of_twelve_elect_a_leader_though_syncs_take_three_seconds`, unchanged.

**Cost.** With syncs of 100 ms or more, a second candidate that dies holds up its group for four more syncs.

**Tried.** To give way once to each candidate was no better than once in a term. To draw out the first election too shortened the worst runs a little, and added a third to a half to the usual ones.

**Checked.** An independent check read it, and found no new way to win a term or to stay without a leader. On a later branch, whose random choices differed, one of the test's 40 runs still took over a minute.
That could not be repeated on the final code: of 300 runs the median took 14 s, and the worst 53 s. A split vote is now rare, and not impossible.
