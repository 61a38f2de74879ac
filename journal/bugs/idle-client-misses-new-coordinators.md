# An idle client misses its new coordinators

**What you would see.** A Python client that makes no call while all the coordinators that it knows are replaced then reaches nobody. Nor does a Rust client that has never been used.

**What to do.** Give it the new addresses.

**Fixed for Rust, and open for Python.** It is what remains of [clients-outlive-their-coordinators](clients-outlive-their-coordinators.md).

**How it shows.** A Python or Rust client makes no call while every coordinator that it knows is replaced. It then reaches nobody, as would a program that was started with those addresses.

**Cause.** These two do nothing between calls. The others probe every 2 s.

**Fix.** From its first call on, Rust's driver sweeps its links five times a second between calls, so it notices a lost coordinator and fetches the layout. That costs each coordinator a probe every 2 s.
A client that has made no call still connects to nobody, since every command makes one or two that it may never use. The test is `healing::every_coordinator_is_replaced_between_two_calls_of_a_client`.

**Python** would need a thread of its own. Servers commonly make the client and then fork, and a child that is forked while that thread holds a lock in the resolver or in OpenSSL can hang. We judged that the worse bug, and did not try it.

**Expected to fail:** `test_an_idle_client_outlasts_the_coordinator_that_it_was_given` in `tests/test_open_bugs.py`.
