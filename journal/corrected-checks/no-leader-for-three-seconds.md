# No leader for three seconds

**The check.** `forks::a_lost_disk_does_not_verify_the_rebooted_ones_that_gave_it_its_floor` demanded that a shard with two rebooted replicas and an emptied one had no leader after 3 s.

**Why it was wrong.** It is there to forbid an ordinary election on the emptied one's word. But it also forbade a refounding, which the feeds prove safe, and passed only because that took 3.7 s. [That wait was a bug](../bugs/founder-waits-for-a-hopeless-rejoining.md).

**The replacement.** The story and its 3 s are the same. In no millisecond of them may any replica be sound without having entered a founder's era.
It still catches the planted `rebooted-vouch-through-the-lost`.

**Review.** A model that wrote none of it found the old test wrong, and this not quite as strict: the refounding hides whatever would go wrong after it. As it asked, the story is also told with the feeds' answers held back, under the old demand.
