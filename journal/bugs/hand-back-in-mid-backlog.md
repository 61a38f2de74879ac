# A group was handed back to its preferred leader in the middle of a backlog

**How it showed.** After a power cut, a group's first leader is often not the preferred one. It handed the group back 2 s later, while the calls that piled up during the outage still waited.
[At the peak](../runs/benchmarks.md#failures-at-the-peak), one shard had its last new leader after 6.6 s.

**Cause.** The hand-back was due once the preferred leader had been well for ten rounds (`crates/node/src/placement/policy.rs`). Nothing asked how much work was waiting.

**Fix.** A leader that has worked, or been ready to, for half of a round keeps the group until it has had three calmer rounds, or for 8 s at most. A node that leads several decision groups does not wait, since
it would be less busy for giving one up. A leader that is unfit or outdone leaves as before.

**Tests.** `overload::after_a_power_cut_a_stand_in_ends_its_backlog_before_it_hands_back`, unchanged, and `a_busy_leader_hands_back_when_it_is_calm_again_or_else_in_the_end`.

**Cost.** Under a heavy load, leaders are spread out again after 8 s and not 2. A leader that is not busy itself, as when the backlog waits for another group, still hands back after 2 s.

**Checked.** An independent check read it, and found the wait bounded. It ran nothing against it.
