# A rebooted replica waits for another's whole copy

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A replica that reboots while another of its group is being rebuilt takes no part until that copy has ended.

**Cause.** A rebooted replica needs answers that it can rely on from the others, and one that has lost its disk gives none until it is whole. The simulator's `storm` seed 213645738825 showed it on `714682b`.

**Tried.** Nothing yet.

**Expected to fail:** `known_issues::a_replica_that_reboots_beside_one_that_is_being_rebuilt_does_not_wait_for_the_copy`, in the simulator.
