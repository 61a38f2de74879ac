# Leaps outran a restored group

**Found** by an independent check of the fixes for moves and vouches. It came with [the fix for a missed vouch](missed-vouch-is-forgiven.md), and was in no release.

**How it showed.** A decision group went back to disks from before its vouches for power cuts. It could sell nothing after the loss was accepted, and `status` gave no advice.

**Cause.** Each such vouch raises the term by 2,000 to 4,000, and a group believed a shard's word on terms only up to 4,096, and once. So the shards went on ignoring it.

**Fix.** The roll call keeps the term that contradicted it. Once an operator has accepted the loss, the group moves there, up to 2³² ahead.
A first draft simply believed more, and a review pointed out that a lying shard could then spend those terms with no operator.

**Cost.** None.

**Tests.** `old_majorities::a_group_from_before_many_vouches_sells_once_the_loss_is_accepted`, and [the script](../../testing/defects/leaps-outrun-a-restored-group.py).
