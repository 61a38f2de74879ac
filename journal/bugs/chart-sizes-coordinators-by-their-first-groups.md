# The chart sized coordinators by their first groups

**Found by.** An independent check against outside tools' documents, on release 0.4.

**How it showed.** After `groups grow` their budgets were too small, and one that `host add` had brought was sized as a store node.

**Cause.** The chart counted a node's groups in the cluster file, which has only the first layout.

**Fix.** Every coordinator, added ones too, gets the budget for its share of as many groups as `groups grow` could make. That command refuses a budget that is not there yet, so an exact count would have come too late anyway.

**Test.** `test_the_chart_sizes_an_added_coordinator_and_allows_for_added_groups` in `tests/test_packaging.py`.

**Cost.** Budgets rise: from 9,984 to 10,816 MiB with twelve coordinators.
