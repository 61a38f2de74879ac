# A restart broke a pin

**Found by** an independent check of backups and the feed.

**Seen.** After a restart in which the coordinators came 70 s after the stores, reads at a pin got 410. An independent check of the operator's tools found the same for a follower that was cut off from the coordinators while a pin was made (`cut-off-replica-breaks-a-pin.py`).

**Cause.** Only the census tells a replica of pins, and one that heard nothing took it that there were none.

**Fix.** A replica moves its horizon only just after a census, or while its disk is filling.

**Cost.** Old versions last up to a second longer, and pile up on a replica that hears no catalog.

**Rejected.** To save the pin in each checkpoint would not help the replica that never heard of it.

**Test.** `archives::a_pin_outlasts_a_restart_in_which_the_coordinators_are_late`. The script is `testing/defects/restart-breaks-a-pin.py`.
