# Sales were dated at the beginning of an outage

**Found by** an independent check of the commit path.

**How it showed.** With three of six coordinators down, a sale sent at 01:41:39 was dated 01:41:18 for good, and was missing from its statement.
One slow clock and one crash did the same on three. By reading, so did full disks, and a leader that died with marks unlogged.

**Cause.** The catalog logged a second only while it heard a majority of all clocks, but issued timestamps regardless. The last mark dated them all.

**Fix.** [A second ends, and timestamps are issued only under a current mark](../dates.md#a-date-is-true-or-absent). That page has the cost, and what failed.
Half of the clocks are enough, since they are no minority, so the script's sale now has its true date.

**Test.** In `undated`: `half_of_the_clocks_are_enough`, `commits_have_no_date_while_the_only_two_clocks_disagree`,
`a_leader_that_dies_with_its_marks_unlogged_backdates_nothing` and `commits_have_no_date_while_the_calendar_is_ahead_of_the_clocks`.

**What remains.** Dates that 372662da logged in such a spell stay wrong. Its calendar drops idle seconds, so the spell looks like a busy second and a quiet time.
