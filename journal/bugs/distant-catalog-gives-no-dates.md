# A catalog behind slow links gives no dates

**What you would see.** With groups that lack some coordinators, sales have no date while most of the catalog is over 2 s of round trip from most coordinators.

**What to do.** Give the groups every coordinator, as `init` does.

**Open.** It is a cost of the fix for [dead-coordinators-reading-misdates-a-sale](dead-coordinators-reading-misdates-a-sale.md), and was found [beside c05bddb9](../runs/review-of-dates-and-stolen-timers.md), on real processes.

**How it shows.** Five coordinators have groups of three. Two of the catalog's members are 1.2 s from the other three coordinators, each way. Sales commit in 2.5 s, and their `time` is null for good. c05bddb9 dates them.
If nearly all stop hearing the catalog's leader, 2.5 s of sales have no date before it hands over, where c05bddb9 had none without.
When its links were cut both ways, 8 and 10 sales of 20 had no date, against 3 and 0. Those are single runs, and the difference was not traced.

Groups of all five coordinators lost no date to slow or one-way links, since the catalog's majority is then one of the clocks too.

**Cause.** A reading counts only if it answers a question within 2 s. So the catalog's leader hears too few clocks, and logs no seconds.

**Tried.** The later bound already allows for a reading's age, so [a patch](distant-catalog-gives-no-dates.patch) lets round trips of 6 s count. With that limit the sale below is dated, and the other 1,093 scripts pass.
It is not applied, because no random seeds, unit tests, planted mistakes or real processes have been run with it. It does not help a link that works one way.

**Expected to fail:** `late_readings::a_sale_is_dated_though_two_of_five_are_behind_slow_links`, in the simulator.
