# A leader that had slept took an old word for a new one

**Fixed. Found** by reading [the fix for sleeping leaders](sleeping-leader-leads-old-disks.md), and then shown in the simulator.

**How it showed.** A decision leader was paused. Its followers sold a seat, and rebooted on disks from before that. It woke to one follower's last messages from its earlier life, went on leading the other, and called the sale aborted.

**Cause.** A peer's word that the group is in use counts for 250 ms, and was dated by its arrival.

**Fix.** After a replica has stood still for that long, a word counts only if it echoes a tick from since then.

**Cost.** One more election, if a member reboots while its leader is stalled.

**Test.** `old_majorities::nor_if_it_wakes_to_word_from_a_followers_earlier_life`.
