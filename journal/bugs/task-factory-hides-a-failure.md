# A program's own task factory hid a failed task from `transact`

**Found by** [a trial in applications](../runs/clients-in-applications.md), and for the eager factory by an independent check of the clients of 0.4.

**How it showed.** An asyncio body dropped a task that had failed to pay, and the seat committed. It took a task factory that the program set after its first `transact`, or an eager one.

**Cause.** The client learns of a body's tasks through a factory of its own, which it set once for each loop. It left an eager one alone, because anyio knows that by its code and would be misled by a wrapper.

**Fix.** Each body checks that the loop's factory is still the client's. For an eager one, the client makes another with `create_eager_task_factory`, which has the same code, around the same constructor.
A factory that is set while a body runs still hides that body's later tasks.

**Test.** `test_a_failed_task_stops_the_commit_whichever_factory_the_program_sets` in `tests/test_client_tasks.py`. Its eager case runs under the newest Python.

**Cost.** None.
