# Slow shards had checkouts aborted after all their work

**Found by** a review of release 0.4's design. It cost time, and gave no wrong answer.

**How it showed.** While a shard logged slowly, commits took their keys, every vote and a timestamp, and were then aborted as `busy`. Their buyers came back under new ids, so slowness added work.

**Cause.** A commit stays in its decision group's feeds until its shards have logged it, and the feeds are bounded. Their room was checked last of all.

**Fix.** A commit waits for room in the lane of the shard that is behind, holding nothing, and reserves it as it begins. [The design](../credit-for-what-is-outstanding.md#room-in-the-feeds) has the rules.

**Tests.** `feed_room` in the simulator, and the planted `feeds-are-checked-last` and `stuck-commits-keep-their-room`.

**Cost.** Room is held from a commit's start, so the feeds carry somewhat less when they are the limit. A commit for a shard whose feed stays full now waits a second and gets 503, where it was aborted at once.
One that has waited for a key, or for 400 ms, can still find no room at its end, and is then aborted as before.
