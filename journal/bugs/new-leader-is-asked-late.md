# A shard asked a new decision leader up to 50 ms late

**Fixed.** **Found** by `lasting::a_link_that_has_grown_slow_is_done_without`, when [other timing](../fixed-costs.md) made one of its sales meet a handover. It has not been tried on real processes.

**How it showed.** The old leader had the sale's vote, and the new one sent the branch again 6 ms later. That queued behind the first attempt's keys for 45 ms, and the sale missed its 50.

**Cause.** A shard that hears of a new term doubts the earlier attempts at once, but asked about them only in its next sweep.

**Fix.** The news begins a sweep. `inquiry::tests::a_new_leader_is_asked_without_waiting_for_the_next_sweep` shows it.

**Cost.** All shards now ask in the same instant, where they were spread over 50 ms. That was not timed at the peak.
