# The Python client stayed with a frozen coordinator

**Found** on `372662da` by an independent check of the clients.

**How it showed.** Clients whose calls had a second or less got no outcome for as long as one coordinator of three was frozen.

**Cause.** Each call began at the favourite and gave it a second. Only an answer from another moved the favourite.

**Fix.** Calls that end without an answer, even by cancellation, move the favourite on [once it has been silent for a while](python-returns-to-a-frozen-coordinator.md).

**Cost.** During an outage of the whole cluster, calls go round the coordinators.

**Tests.** `test_calls_with_short_timeouts_do_not_all_go_to_one_silent_coordinator`, which fails without the fix. The script is [`python-client-stays-with-a-dead-coordinator.py`](../../testing/defects/python-client-stays-with-a-dead-coordinator.py).
