# A stale answer ended a restored group's roll call

**How it showed.** In the simulator. A shard's leader is paused and cut off. Its successor logs a sale. The decision group is restored from before the sale, and its [roll call](restored-group-answers-too-soon.md) rightly waits,
since it cannot reach the shard. The old leader wakes, and answers before it finds that it is deposed. The group then served, and reported the acknowledged sale as aborted.

An answer to an earlier roll call, delayed until after the restore, did the same, whether it came from a leader or from replicas that had none. And a leader whose disks had stalled reported only its log, though it had the sale in memory.

**Cause.** The roll call borrowed the survey by which feeds are trimmed. That needs only a place that was once true. A roll call needs the furthest, as of now.

**Fix.** It has a question of its own, with a nonce that every answer must bear. A shard's leader answers only once a majority has confirmed it since the question came (`crates/replica/src/replica/callers.rs`).
It reports the furthest commit that it has heard of, logged or not.

**Tests.** `losses::a_deposed_shard_leader_does_not_end_a_roll_call` and the three after it.

**Cost.** A roll call takes one more round trip, within the shard. Only the first leader after a start waits for it. The peer protocol has two more messages.

**Checked.** An independent check read it, and found nothing.
