# A refounding that was under way

**What changed.** `waits_with_two_disks_lost` empties a majority of a group's disks, and demands that those replicas wait, unless the shard is refounded. It took only a later era for a refounding.
Now it also accepts the era that was the latest when the disks were taken, if nobody had led in it by then, and an emptied replica now has a leader in it.

**Why.** Seed 477988389282 of the story `cold` failed with `node 14 of orders-0 is Some(Sound)`. The survivor had set out to found an era 2.5 s before the disks were taken, and another replica had entered its term.
It invited an emptied replica to that same era 1.6 s after they were taken. That is the refounding which the check allows. With the change, that run passed.

**Is it as strict?** It is unchanged unless a refounding is unfinished at that moment. Then it cannot tell that founder from a leader that was wrongly elected in its era. The check of the history still finds any commit that this loses.

**Review,** by a model that did not write the change. It was less strict, as it says, and need not be. A founder leads in the second term of its era, for which nobody is elected.
The check now accepts that era only if its first leader was seen in that term, so a leader that was wrongly elected there fails it again. The seed above was not replayed on its own commit.

**Second reading** of that mend, `8694739c`, by another model. It is stricter: the excuse has one more condition. `found_if_followed` does seize the era's second term, and `is_being_founded` answers as before.
One risk is on the strict side. If the founder is replaced between two inspections, the first leader that is seen has a later term, and a right run fails.
