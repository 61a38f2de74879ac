# An election forgot a missed vouch

**Found** by an independent check of the fixes for lost commits.

A decision group on an old disk was rightly held up. After each coordinator had been paused for 2 s, it served, and a seat was sold twice. The deposed leader had adopted the shard's term, so the next seemed current.

[The first bug's page](forgotten-witness-outlasts-a-vouch.md) has the fix and its tests. The script is [`election-forgets-a-missed-vouch.py`](../../testing/defects/election-forgets-a-missed-vouch.py).
