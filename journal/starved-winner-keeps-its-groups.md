# A starved node that has just been elected keeps its groups

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A node that is short of CPU and has just been elected can lead, slowly, for 5 s or more.

**Cause.** It was seen once on real processes, with no trace of the cause. The test shows one way to it: a replica that lately gave way, and was well as a follower, ignores its own waits if it must lead again within 30 s.

**Tried.** Nothing yet.

**Expected to fail:** `known_issues::a_starved_leader_hands_over_though_it_was_elected_a_moment_ago`, in the simulator.
