# A newcomer that has accepted an era says that it may have lost data

**How it showed.** `upgrade` 1000006 failed on `7d9071df`: "node 18 thinks that it has lost data of group 8, and it has not". That node had just been given a shard's member, and the layout still had it as new.
It set out to refound the shard, accepted its own era, and lost power in that instant.

**Why the check was wrong.** Such a disk looks like inherited files that have only accepted an invitation, and [those must count as lost](../bugs/invited-newcomer-passes-for-rebooted.md), or a vouch loses a sale.
c05bddb9 has that rule. The check demanded the opposite of it, and no fixed seed had reached the state.

**What changed.** The check lets a shard's replica say so only if it has merely rebooted, its own layout has it as new, its log has no entry of its term's era, and some peer has yet to answer.
The simulator still counts that disk as rebooted, so it tolerates no lost commit. Its shard has the usual five seconds, which start again after a vouch only if another disk was harmed. The seed then passes every check.

**The other way** was to have a newcomer record that it had joined by asking its peers. That would spare an operator a false alarm in this state, but changes what a disk holds and loosens a guard, so it needs a model first. It was not tried.

**Review,** by another model, from reading. The old check was wrong for this state, and no planted bug appears to rely on it. But the first replacement was wider than the node's rule: it went by whether the replica had been seen to follow, and asked neither for a shard nor for a silent peer.
The check now has the three conditions that the review asked for. That form has had no second reading.
