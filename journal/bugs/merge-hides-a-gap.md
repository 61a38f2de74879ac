# A merge hides a gap in a feed

**This is open.** No fix has been tried yet.

**Found** by an independent check of the core.

**How it shows.** A decision group goes on from a loss, two shards are merged, and the group's lost disks are then put back. A later sale is called aborted, and `status` reports nothing.

**Cause.** A merged shard's feed begins at the sum of its parents' places, and a roll call compares only that number. So one parent's surplus hides the other's gap. A place would have to name its history.

**Expected to fail:** [`merge-hides-a-gap.py`](../../testing/defects/merge-hides-a-gap.py).
