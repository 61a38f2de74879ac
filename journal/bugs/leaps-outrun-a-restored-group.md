# Leaps outrun a restored group

**This is open.** It came with [the fix for a missed vouch](missed-vouch-is-forgiven.md), which we kept since its bug sold a seat twice. To believe more terms, or to keep asking, has not been tried.

**Found** by an independent check of the fixes for moves and vouches.

**How it shows.** A decision group that goes back to disks from before its vouches for power cuts can sell nothing after the loss is accepted, and `status` gives no advice.

**Cause.** Each such vouch raises the term by 2,000 to 4,000, and a group believes a shard's word on terms only up to `BELIEVED_TERMS`, 4,096. So the shards go on ignoring it.

**Expected to fail:** [`leaps-outrun-a-restored-group.py`](../../testing/defects/leaps-outrun-a-restored-group.py).
