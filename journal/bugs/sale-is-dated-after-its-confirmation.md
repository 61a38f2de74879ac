# A sale was dated after its confirmation

**Found by** an independent check of the core.

**How it showed.** A sale that was confirmed at 08:05:54.755, just after the catalog had changed its leader, was dated 08:05:55.

**Cause.** A new leader issued timestamps before it knew the date, and then gave them the second in which it learned it.

**Fix.** [It issues none without a current mark](../dates.md#a-date-is-true-or-absent), and no mark is ever put below a timestamp that a commit may have.

**Test.** [The history checker](../corrected-checks/dates-are-bounded.md) fails any simulated run in which a date follows its answer.
