# The Rust client took a crowd for hopeless, and so made it so

After a long outage or surge, the cluster sold little more than newcomers asked for, while those who had waited gave up. No run gave a wrong answer.

**Found by** [a review of the changes for overload](../runs/overload-reviewed.md), and then by reading and in runs on separate machines.

**Cause.** The client forecast its crowd's end from the calls served, less those whose callers had left. Once many had left, it gave the crowd a fifth of its share, so more left.
What it did send were the oldest calls, just as their callers went. It also sent a further window every 500 ms of a stoppage.

**Fix.** [The forecast is deleted](../serving-a-backlog.md), and calls that are nearly out of time go last.

**Tests.** All five in `crates/client/src/driver/sales.rs` fail with the earlier client, as does `after_a_long_surge_no_more_give_up_than_the_cluster_has_no_room_for`, which has simulated nodes.
There, buyers heard of 2,753 sales in the 5 s after a surge, and now of 3,478.
