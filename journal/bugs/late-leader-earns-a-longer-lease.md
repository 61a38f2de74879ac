# A leader that was late in waves earned a longer lease

**Found by** `sick::a_leader_behind_a_narrow_link_with_a_second_of_queue_is_replaced`, when [another fix](restored-group-calls-a-sale-aborted.md) shifted its timing.

**How it showed.** A shard's leader behind 8 Mbit/s stayed for 3.7 s, and a sale took over 3 s.

**Cause.** The queue empties whenever the shard stands still, so some messages are in time. The followers took each such recovery for a stumble on a crowded machine, and tripled the lease, which then outlasted every wave.

**Fix.** A follower that hears late messages in two ticks of one lease goes back to the usual lease. A leader that was only stalled is late just once, as it wakes.

| longest wait in 60 seeds of that script | median | worst | over 3 s |
|---|--:|--:|--:|
| Before | 1.6 s | 3.4 s | 6 |
| After | 0.46 s | 0.53 s | 0 |

**Cost.** A leader with a passing backlog on its link may be replaced sooner. That was not measured on real processes.

**Test.** `sick::a_leader_that_is_late_in_waves_earns_no_longer_lease`.
