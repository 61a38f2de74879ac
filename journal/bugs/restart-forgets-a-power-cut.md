# A restart made the coordinators forget a power cut

**Fixed.** Nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), which does not reach this case.

**How it shows.** Everything loses power, and one machine stays dead. The coordinators boot first, and their processes are restarted before the stores start. The dead machine's shard sells nothing, and `status` asks for a vouch. Without the restart it sold in under 2 s.

**Cause.** A replica knows only in memory that its whole group has rebooted (`has_rebooted_with_all`). Its first life rejoins and writes a witness, so the second takes the start for a mere restart, and speaks for no founder.

**Fix.** That knowledge is [no longer needed](../a-smaller-failure-is-never-worse.md): a group of six or more speaks for a founder once it serves again.

**Tests.** `partial_cuts::coordinators_that_restart_before_the_stores_are_up_still_speak_for_them`, the planted bug `restarted-group-speaks-for-no-founder`, and [`restart-forgets-a-power-cut.py`](../../testing/defects/restart-forgets-a-power-cut.py).
