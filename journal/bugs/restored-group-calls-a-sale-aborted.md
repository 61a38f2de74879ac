# One member that never rebooted spoke for a restored group

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** Most of a decision group was put back on old disks, beside a member that never rebooted. It called a paid order aborted while that order's shard was away.

**Cause.** A group gave up on silent shards as soon as any one member said that it was in use.

**Fix.** A group is in use only if every majority has a member that says so, since one of those has seen each commit. A new leader that has not lately heard that from enough members waits as after a reboot of all (`are_enough_in_use`). The catalog follows the same rule.

**Cost.** After a majority of a decision group has rebooted at once, a shard without a majority [holds up its outcomes](roll-call-waits-for-a-dead-group.md) until it is back or an operator vouches. That used to take a reboot of every member.

**What went wrong on the way.** The first draft believed a member's last word however old it was, and missed [a leader that needs no election](sleeping-leader-leads-old-disks.md).
It also shifted the timing of two scripts, which then showed [a late leader's lease](late-leader-earns-a-longer-lease.md) and [a stuck follower](retries-hide-a-stuck-follower.md).

**Tests.** `old_majorities::the_group_waits_for_the_shard_that_knows_better`, and [the script](../../testing/defects/restored-group-calls-a-sale-aborted.py).
