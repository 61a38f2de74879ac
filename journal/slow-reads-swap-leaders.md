# Two leaders with slow reads keep swapping a decision group

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** In one simulated run of 21,596, with caches that are emptied all the time, no new transaction committed for 29 s after a majority of each group was back.
Two of the three coordinators took the decision group from each other about once a second, until the last absent node returned. The third led once.

**Cause.** It has not been found. One of the two reported that a read had waited for over 5 s. [A leader whose reads hang](stalled-reads-keep-leader.md) hands over, so each may have left before its own reads had ended.

**Tried.** Nothing yet. It is not known whether `714682b` has it.

**Expected to fail:** `a_decision_group_commits_in_time_though_its_leaders_reads_are_slow`, in `testing/sim/tests/seeds.rs`. It replays one seed, so it stops showing the bug if the simulator's random choices move.
