# Nobody relays for a coordinator that is cut off from one leader

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A coordinator that cannot reach one leader answers "unknown" for that group's ids for as long as the link is cut.

**Cause.** A coordinator forwards only to the leader itself.

**Fixed for the Rust client.** If it cannot reach a leader itself, it passes over the coordinators that name no leader for that group.
It then has the outcome in 0.3 s. The test is `calls_for_a_leader_that_is_out_of_reach_go_through_someone_who_hears_from_it`, in
`crates/client/src/routes.rs`. During an election a slow call may be resent once or twice more. No independent check has tried to break it yet.
A caller over HTTP must still ask another coordinator, as the Python client does.

**Expected to fail:** `testing/defects/nobody-relays.py`, and `known_issues::an_outcome_can_be_had_from_a_coordinator_that_is_cut_from_the_leader_alone`, in the simulator.
