# A shard waits for its third replica if its leader reboots with the coordinators

**What you would see.** Most coordinators reboot. Within about 0.1 s a shard's leader does too, and another of its replicas dies. The two that are up sell nothing.

**What to do.** Bring the third back, or see [resuming with fewer machines](../../docs/recovery.md#resuming-with-fewer-machines).

**Open.** A coordinator speaks for a shard only if it has [heard its leader since those restarts](restarts-are-noticed-late.md).

**Expected to fail:** `open::waits::a_shard_is_refounded_though_its_leader_reboots_as_most_coordinators_do`.
