# The dashboard hid a group that was wholly dead

**Found by.** An independent check against outside tools' documents, on release 0.4.

**Cause.** "Groups without a leader" summed series that end when their nodes do.

**Fix.** It counts what the alert of the same meaning selects.

**Test.** `test_the_dashboard_counts_groups_that_are_wholly_dead` in `tests/test_alerts.py`.
