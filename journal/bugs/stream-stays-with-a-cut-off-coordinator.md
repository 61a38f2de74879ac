# A stream stayed with a coordinator that was cut off

**Found** by an independent check of the clients.

**How it showed.** A Go, TypeScript, Java or Rust client kept reading through a coordinator that was cut off from the cluster. Behind a balancer it resolved nothing either.

**Cause.** A link that answered its probes counted as good, so it was never dialled again. Reads went to any link that knew some decision leader, and never moved.
Python had the like: it kept a connection whose coordinator had answered 504.

**Fix.** A probe's answer says of how many groups the coordinator knows no leader. One that has lacked more than another for 0.5 s gets no reads and no new ids, and the catalog counts for more than all the rest.
Coordinators are compared only with each other, so none is avoided for a group that is really down. The half second keeps a crowd from the first that hears of an election.
Behind a proxy there is nobody to compare with, so the client dials again once its coordinator has lacked any leader for 1 s. That time doubles while it does not help. Python drops a connection after a 504.

**Not chosen.** The coordinator could end its streams, which would help earlier clients too. But it cannot tell being cut off from a group being down, so one dead shard would break every stream at once.

**Cost.** While a group is down, a client behind a proxy pauses for 0.2 s after 1, 3, 7, … seconds. Nodes of 372662da tell only of the catalog.

**Tests.** `test_reads_leave_coordinators_that_are_cut_off`, `test_a_balancer_is_asked_for_another_coordinator_than_one_that_is_cut_off` and `test_a_connection_is_not_used_again_after_a_timeout_at_its_coordinator`. The script is [`stream-stays-with-a-cut-off-coordinator.py`](../../testing/defects/stream-stays-with-a-cut-off-coordinator.py).
Its two cuts were also tried once on all five clients, with timeouts of 0.7 s. None lost more than two calls.
