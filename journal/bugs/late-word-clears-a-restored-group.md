# A paused leader's word let a restored shard be refounded

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** Most of a decision group and of a shard were put back on old disks, and the shard's paused leader ran once more. The old disks refounded the shard, and a sold seat was sold again.

**Cause.** A coordinator took any claim to lead for proof that the shard had had a leader since the restarts, and dated it by its arrival.

**Fix.** After each restart that it sees, a decision group's replica asks the shards with a new nonce. Only a leader that a majority has confirmed answers, and its place must be within the feed (`decision/clearance/restarts.rs`).

**Cost.** One question from each replica to each shard after a restart, and 13 a second to a shard that does not answer. A shard whose leader had already lost its followers when most of a decision group restarted [now waits](../corrected-checks/causes-to-refuse-a-founder.md) if it needs a founder.

**Tests.** `old_majorities::a_late_word_from_a_shards_leader_lets_no_old_disk_refound_it`, and [the script](../../testing/defects/late-word-clears-a-restored-group.py), which [needs a vouch](../corrected-checks/old-majorities-wait.md) and [two stores without the tally](../corrected-checks/checks-of-the-roll-call.md) to set its scene.
