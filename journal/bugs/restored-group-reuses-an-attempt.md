# A restored decision group took one transaction's vote for another's

**How it showed.** In the simulator, in a search for siblings of [a stale answer](stale-answer-ends-roll-call.md). A shard holds a vote, and the whole decision group is restored from just before its leader's election. No commit is forgotten, so nothing halts.
The next transaction was acknowledged, and the shard applied the earlier one's writes in its place.

**Cause.** An attempt is named by its group, term and sequence number, and each leader counted from one. The restored group had the same term again, so the shard took the new attempt for a repeat.

**Fix.** A leader's sequence numbers begin with the date of its election (`first_sequence` in `crates/coordinator/src/decision/leader/mod.rs`). The clock need not be right. If it has gone back, the shard ignores the new leader until the next election, as it could before.

**Test.** `losses::a_decision_group_that_has_a_term_again_takes_no_vote_for_another_transaction`.

**Cost.** A sequence number takes nine bytes where it took about four. A branch carries two, as does a finish, and a vote and a commit record one each. The effect on throughput was not measured.

**Checked.** An independent check read it, and found nothing.
