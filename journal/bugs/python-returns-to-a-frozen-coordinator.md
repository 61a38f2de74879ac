# The Python client went back to a frozen coordinator

**Found** by an independent check of the fixes to the clients.

**How it showed.** With one coordinator frozen, every second cancelled read made the sales under way wait a second. It was never released.

**Cause.** [Our first fix](python-client-stays-with-a-dead-coordinator.md) left the favourite after any call without an answer, even if it was answering others.

**Fix.** It is left once calls that were given up have waited 0.3 s in all since its last answer. A client whose only calls time out on a dead shard still moves on.

**Tests.** `test_a_call_that_is_given_up_does_not_leave_a_coordinator_that_answers_others`. The script is [`python-returns-to-a-frozen-coordinator.py`](../../testing/defects/python-returns-to-a-frozen-coordinator.py).
