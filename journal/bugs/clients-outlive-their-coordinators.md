# Most clients never learn of other coordinators

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A Python client is in use while the coordinator that it was given is removed. Five others serve, and it reaches none.

**Cause.** Only [the Rust client](client-outlives-its-coordinators.md) follows the layout, and only while it is in use. The others keep the addresses that they were given.

**Towards a fix.** Not tried: have each ask for the layout as the Rust client does. Behind a proxy they must keep to the address that they were given. Only Python is tested.

**Expected to fail:** `test_a_client_in_use_outlasts_the_coordinator_that_it_was_given` in `tests/test_open_bugs.py`.
