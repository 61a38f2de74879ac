# An idle client misses its new coordinators

**Open.** It is what remains of [clients-outlive-their-coordinators](clients-outlive-their-coordinators.md).

**How it shows.** A Python or Rust client makes no call while every coordinator that it knows is replaced. It then reaches nobody, as would a program that was started with those addresses.

**Cause.** These two do nothing between calls. The others probe every 2 s.

**Towards a fix.** Rust's driver could fetch the layout at intervals. Python would need a thread, in programs that may fork.

**Expected to fail:** `test_an_idle_client_outlasts_the_coordinator_that_it_was_given` in `tests/test_open_bugs.py`.
