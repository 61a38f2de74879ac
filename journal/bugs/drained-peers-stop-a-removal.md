# Drained peers stopped a removal

**Fixed.** **Found by** an independent check of upgrades and healing.

**How it showed.** Two nodes of a group of three had been drained. `host remove` of the third never ended, beside an idle spare, while `status` said "all sound". Sales went on.

**Cause.** The planner waited without end for a leaving leader to hand over, and a drained peer takes no handover.

**Fix.** It waits ten seconds, and then moves the leader as it does when all of a group is leaving. That also covers any other reason for which peers are unfit.

**Cost.** The group then has an election, and a drained node leads until the newcomer can.

**Tests.** `moves::a_leader_whose_peers_are_drained_is_moved_without_a_handover`, and [`drained-peers-stop-a-removal.py`](../../testing/defects/drained-peers-stop-a-removal.py).
