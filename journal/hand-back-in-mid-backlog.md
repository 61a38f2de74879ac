# A group is handed back to its preferred leader in the middle of a backlog

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** After a power cut, a group's first leader is often not the preferred one. It hands the group back 2 s later, while the calls that piled up during the outage still wait.
[At the peak](../docs/benchmarks.md#failures-at-the-peak), one shard had its last new leader after 6.6 s.

**Cause.** The hand-back is due once the preferred leader has been well for ten rounds (`crates/node/src/placement/policy.rs`). Nothing asks how much work is waiting.

**Tried.** Nothing yet. [What made backlogs last](short-pause-jams-commits.md) is fixed, and the cost of the second change of leader has not been measured apart.
A wait would need a bound: stand-ins that share a machine may be the reason why their backlog does not end.

**Expected to fail:** `overload::after_a_power_cut_a_stand_in_ends_its_backlog_before_it_hands_back`, in the simulator. A decision group is handed back with over half of 8,000 ids still waiting. That change itself takes under 100 ms there.
