# An idle client misses its new coordinators

**What you would see.** A Python client that makes no call while all the coordinators that it knows are replaced then reaches nobody. Nor does a Rust client that has never been used.

**What to do.** Give it the new addresses.

**Fixed for Rust, and open for Python.** It is what remains of [clients-outlive-their-coordinators](clients-outlive-their-coordinators.md).

**How it shows.** A Python or Rust client makes no call while every coordinator that it knows is replaced. It then reaches nobody, as would a program that was started with those addresses.

**Cause.** These two do nothing between calls. The others probe every 2 s.

**Fix.** From its first call on, Rust's driver sweeps its links five times a second between calls, so it notices a lost coordinator and fetches the layout. That costs each coordinator a probe every 2 s.
A client that has made no call still connects to nobody, since every command makes one or two that it may never use. The test is `healing::every_coordinator_is_replaced_between_two_calls_of_a_client`.

**Python** would need a thread of its own, and servers commonly make the client and then fork. A prototype thread asked a secure cluster for its coordinators without a pause, while the process forked children that each made one read:

| Python 3.15 | children | hung for 8 s |
|---|--:|--:|
| No thread | 1,547 | 0 |
| The thread | 2,066 | 5 |
| The thread, and a hook that has each fork wait for its question | 3,668 | 0 |

Under 3.11 none of 3,869 hung without the hook. The hook is no cure. A server that forks from C may run none, and it forks just after it has made the client, which is when the first question would be under way.
The hook would also hold up a fork while a coordinator is silent, and from 3.12 Python warns at each fork of a process that has a thread. So the thread was not kept.
A name among the URLs is resolved for each new connection, so a client that is given one follows it.

**Expected to fail:** `test_an_idle_client_outlasts_the_coordinator_that_it_was_given` in `tests/test_open_bugs.py`.
