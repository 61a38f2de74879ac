# A restarted coordinator was never ready while one shard was down

**How it showed.** While one shard of four had no majority, each coordinator that restarted failed `/readyz` and gRPC health, though it sold.
After a rolling restart a load balancer would have had none left.

**Cause.** A coordinator was ready only once it had heard of a leader of every group.

**Fix.** It needs only the catalog's leader and one decision leader, without which it can sell nothing. Its own replicas must still be sound and led, since restarts are paced by that.

**Test.** `lasting::a_coordinator_that_restarts_while_a_shard_is_down_is_ready`.
