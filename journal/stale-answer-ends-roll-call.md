# A stale answer ends a restored group's roll call

Open. No fix has been tried. It needs a whole decision group that is restored from a backup. It has been seen only in the simulator.

**How it shows.** A shard's leader is paused and cut off. Its successor logs a sale. The decision group is restored from before the sale, and its [roll call](restored-group-answers-too-soon.md) rightly waits,
since it cannot reach the shard. The old leader wakes, and answers before it finds that it is deposed. The group then serves, and reports the acknowledged sale as aborted.

An answer to an earlier roll call, delayed until after the restore, does the same. That is less likely outside the simulator, because no connection survives the reboot.

**Cause.** A replica that believes that it leads answers `Survey` from its own log, without asking its followers. `Surveyed` names neither a term nor the question that it answers.
And the first answer strikes the shard off for that leader's term (`crates/coordinator/src/roll_call.rs`), so a higher one is ignored.

**The fix left to try.** Put a nonce in `Survey` and its answers, and have a shard's leader answer only once a majority has confirmed it since the question came.
That costs a round trip, and changes the peer protocol.

Until then, restore a group only while every shard's replicas are running and can reach each other.

Expected to fail: `losses::a_deposed_shard_leader_does_not_end_a_roll_call` and `losses::a_delayed_answer_does_not_end_a_roll_call`.
