# Nobody relays for a coordinator that is cut off from one leader

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A coordinator that cannot reach one leader answers "unknown" for that group's ids for as long as the link is cut.

**Cause.** A coordinator forwards only to the leader itself, and the Rust client keeps to that coordinator.

**Tried.** A rough change made the Rust client go round. It does nothing for HTTP.

**Expected to fail:** `testing/defects/nobody-relays.py`, and `known_issues::an_outcome_can_be_had_from_a_coordinator_that_is_cut_from_the_leader_alone`, in the simulator.
