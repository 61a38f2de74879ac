# The model no longer holds with half of an even group's disks old

**What changed.** With [the rule that does without one member](../bugs/twelve-wait-for-a-dead-machine.md), the case `built, one entry, half of the disks bad` of `testing/models/old-disks.rs` loses a replicated entry. It is now listed under `remains`, and under `formerly` with the old rule.
The check of progress no longer excuses an empty disk, and demands a leader without an even group's first member, unless a disk is bad and a floor is set.

**Review.** An independent review, by reading, accepted the check of progress, which is stricter. It **rejected the first change as a correction**: the old case was right, and the system has given up a protection.
That lies beyond the promise of a minority of bad disks, and the bug's page records the cost. Some older cases in `old-disks.txt` were not run under the new rules.
