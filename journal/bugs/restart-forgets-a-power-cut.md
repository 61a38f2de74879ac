# A restart makes the coordinators forget a power cut

**What you would see.** If a power cut kills a machine, and the coordinators are restarted again before the stores are up, that machine's shards wait.

**What to do.** [Vouch](../../docs/recovery.md#after-a-power-cut) as `status` says.

**Open.** Nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), which does not reach this case.

**How it shows.** Everything loses power, and one machine stays dead. The coordinators boot first, and their processes are restarted before the stores start. The dead machine's shard sells nothing, and `status` asks for a vouch. Without the restart it sold in under 2 s.

**Cause.** A replica knows only in memory that its whole group has rebooted (`has_rebooted_with_all`). Its first life rejoins and writes a witness, so the second takes the start for a mere restart, and speaks for no founder.

**Towards a fix.** The wait is not forced: that knowledge could last for the boot, as `is_in_use` does. That has not been tried.

**Expected to fail:** [`restart-forgets-a-power-cut.py`](../../testing/defects/restart-forgets-a-power-cut.py).
