# The Java client stopped for good

**Found** by an independent check of the clients.

**How it showed.** Calls never returned after a caught `OutOfMemoryError`, or if a full pool with `CallerRunsPolicy` ran a callback that blocked.

**Cause.** The dispatcher's thread called the application's executor, which could run the callback there, or wait. One throw ended the scheduled sweep. A blocking call had no deadline of its own.

**Fix.** Another thread calls the executor, and a task that is refused or handed back goes to the common pool. The dispatcher has a loop that allocates nothing in order to wait.
After any throw it trusts only its table of calls, and sends each again on a new stream. A call leaves that table only once its ending has been handed over.
A blocking call waits at most 1 s beyond its deadline, and any failure in the client ends a commit as unknown, with its id.

The first version let the error through once the deadline had passed. With eight threads selling while the heap was full, 3 of 13 runs then had a sale whose caller got no id. Without that limit, none of 16 had.

**Cost.** A commit waits beyond its deadline until there is memory for its exception. One more change of thread for a future, if the application gives an executor. One that discards tasks in silence still loses those futures.

**Tests.** `test_the_client_still_reconnects_after` in `sdk/conformance/test_java.py`. The script is [`java-client-stops-for-good.py`](../../testing/defects/java-client-stops-for-good.py).
