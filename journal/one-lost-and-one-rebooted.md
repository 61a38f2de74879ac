# One disk lost, and another machine rebooted

**Problem.** A has lost its disk. B has rebooted, so it has no witness. C is fine, and all three are
connected. B waits for A's word, and A gives none until it has caught up. If C's log is as long as
B's, C is elected, A catches up, and all is well. Otherwise, or if C has rebooted too, as after a
power cut that kills a disk, the group waits for an operator.

**Could it go on by itself?** Take two histories. In one, B has only rebooted. In the other, A and B
went on to commit without C, and B was then restored to the disk that it had before. Every byte on
the three machines is the same in both. Going on is right in the first, and loses commits in the
second. No message can tell them apart: only whoever knows what was done to B's disk.

The group could *assume* the first, because the second takes two bad disks at once, and safety is
promised for one. The change is small: a replica that is not known to be lost would take "I am lost"
for an answer. It was not made. It would turn a wait that an operator ends with one command into a
loss that nobody hears of, in just the situation where people restore backups.

That slack is not complete. If C has not rebooted and B was restored to a log no longer than C's,
the group does go on. To stop there too would need an operator for every reboot that overlaps a repair.

**What changed.** `status` used to say that such a group was electing a leader. It now names the
replica and the command.

**Later.** The wait broke the five seconds, so the coordinators' groups [now go on](bugs/one-lost-and-the-rest-rebooted.md).
