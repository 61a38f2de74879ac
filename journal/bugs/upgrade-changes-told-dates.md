# Wrong dates outlast an upgrade, and return with a rollback

**What you would see.** Commits that 372662da dated too early stay so.

**What to do.** Around an outage under that build, go by timestamps.

**This is open.**

**Found by** an independent check of the fixes for dates and orders.

**How it shows.** Sales go on while one coordinator is down and another's clock is slow. If that was under 372662da, they are [dated early](entries-are-misdated.md), and stay so after the upgrade.
If it was under this build, their `time` is null, but 372662da gives them an early date after a rollback, or while it leads the catalog.

**Cause.** 372662da logged nothing when it lost the date, and reads this build's mark for that as a date.

**Why it is open.** The true dates were never recorded, and the released build cannot be changed. The calendar drops idle seconds, so such a gap looks like one busy second and then a quiet time. To refuse every gap,
as the archive does, would refuse all quiet times.
Refusing only those from before the upgrade does no better. The script shows why: its control, a quiet spell under right clocks, leaves two marks with timestamps between them, exactly as its outage does.
It demands that the first keeps its answer, and that the second loses it, and no rule on the marks can do both. To refuse both would also take the date from each entry that a quiet spell followed, which in a small shop is nearly every one.

**Expected to fail:** `calendar::tests::a_second_in_a_gap_that_an_earlier_build_left_is_not_placed`. [`upgrade-changes-told-dates.py`](../../testing/defects/upgrade-changes-told-dates.py) shows the first case, but needs earlier binaries, so CI does not run it. The second cannot arise [any longer](../the-oldest-version-that-runs.md), since 372662da serves beside no later build.

**An independent review**, by argument alone, found that the argument stands. The only other evidence is the dates in ids, which come from callers' clocks. After a rollback, leaving the mark out would only bring back the released build's own early date.
