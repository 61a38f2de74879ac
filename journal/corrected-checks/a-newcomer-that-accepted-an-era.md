# A newcomer that has accepted an era says that it may have lost data

**How it showed.** `upgrade` 1000006 failed on `7d9071df`: "node 18 thinks that it has lost data of group 8, and it has not". That node had just been given a shard's member, and the layout still had it as new.
It set out to refound the shard, accepted its own era, and lost power in that instant.

**Why the check was wrong.** Such a disk looks like inherited files that have only accepted an invitation, and [those must count as lost](../bugs/invited-newcomer-passes-for-rebooted.md), or a vouch loses a sale.
c05bddb9 has that rule. The check demanded the opposite of it, and no fixed seed had reached the state.

**What changed.** The check lets a replica say so only if it has merely rebooted, its own layout has it as new, and its term is in an era in which it has not been seen to follow a leader.
The simulator still counts that disk as rebooted, not harmed. So its operator accepts no loss for it, and its shard must still recover in the five seconds. The seed then passes every check.

**The other way** was to have a newcomer record that it had joined by asking its peers. That would spare an operator a false alarm in this state, but changes what a disk holds and loosens a guard, so it needs a model first. It was not tried.

**Review.** It awaits one.
