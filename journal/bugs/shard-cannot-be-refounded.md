# Two replicas that had every sale between them did not refound their shard

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** One replica was away, and another had rebooted or lost its disk. The shard waited if the furthest log belonged to a replica that was still copying its table, or to one that reached no coordinator.

**Cause.** A [founder](../refounding.md) had to have a table, and to ask each decision group itself.

**Fix.** A hollow replica may found if its guest is whole, and the guest's log ends at an entry of its own. As any hollow leader does, it brings that one up to date and hands over. Without the second condition both would end up hollow.
After 200 ms a founder also asks through its peers, which pass the answers on. The fence still bears its own nonce.

Neither changes what [the model](../../testing/models/refounding.rs) checks, since any log may found there, by any route. It has no tables, so the condition on the guest is only tested.

**Cost.** Three times the questions while a founder waits.

**What remains.** If the guest's log ends before the hollow one begins, only the absent replica has the entries between, and the shard must wait for it. It also waits if the guest's log ends in an entry that the hollow one has replaced.

**Tests.** `open::waits::a_shard_is_refounded_though_its_furthest_log_is_hollow` and `open::waits::a_shard_is_refounded_though_its_founder_reaches_no_coordinator`.
