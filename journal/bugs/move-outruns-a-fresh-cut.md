# A move outran a fresh cut

**Found** by an independent check of the fixes for lost commits.

A cut just before a move, and one lost disk, still lost a sale. The planner's guard goes by the last census, which is a round old.

[The first bug's page](move-drops-the-second-copy.md) has the fix and its tests. The script is [`move-outruns-a-fresh-cut.py`](../../testing/defects/move-outruns-a-fresh-cut.py).
