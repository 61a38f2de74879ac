# A shard that has lost two nodes is not healed after a further failure

**What you would see.** A shard has lost two nodes, and stays down beside idle spares. Its last replica has rebooted, or never heard that its last entry was replicated, or the spare that was copying from it has died.

**What to do.** Bring back one of those nodes.

**Open.** Only the first newcomer can inherit from the former holder, so it is never replaced. A copy has only what is applied. And nothing shows that a rebooted survivor's disk is current. [The design](../healing-from-the-last-replica.md#what-remains) lists the other cases, which have no such test.

**Expected to fail:** `survivors::the_newcomer_may_die_during_its_copy`, `survivors::the_survivor_may_reboot` and `survivors::the_survivor_may_not_know_that_its_last_entry_is_replicated`.
