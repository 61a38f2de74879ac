# A version that became a value

**Why the checks were wrong.** They demanded no mark on a line whose `version` had become `equals`, after a put without a condition. Such a line [can take another buyer's seat](../bugs/equal-value-passes-for-a-version.md).

**The changes.** `test_no_line_keeps_an_undone_version_unmarked` demands a mark on that line too, and still that every line commits once the marks are removed.
That line writes a key of a timer that [outlasts the archive](../bugs/replay-overwrites-a-lapse.md), so it alone must have `races_a_timer` too.
In `undone-line-keeps-a-dead-version.py`, the control's put is now `if` absent, so that its payment must still commit as it is.

**As strict?** Yes: the marks are compared exactly, and the new test demands an unmarked purchase after a hold `if` absent.

**Review.** As strict, says a model that did not write it. Both lists of marks are compared exactly, and the script still demands that its control commits unmarked.
