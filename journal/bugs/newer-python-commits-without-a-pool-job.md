# From Python 3.13, `transact` committed without a pool's job

**Found by** an independent check of the clients, in 0.4.

**How it showed.** A body wrote the seat, called `pool.submit(pay, txn)` on a pool with an idle worker, and returned. Python 3.11 refused it. Under 3.13 and 3.14 the seat committed unpaid, every time.

**Cause.** The client looked for jobs in the pools' queues and in the workers' frames. From 3.13 a `SimpleQueue` hands an item straight to a waiting worker, so until that runs the job is in neither. From 3.14 a job also keeps its keyword arguments inside a tuple. CI ran only 3.11.

**Fix.** The first `transact` wraps the constructor of the pools' work items, and each job is noted, weakly, as it is made. The search of queues and frames is gone. The client also opens that tuple, and a thread's `args` that are a list.
CI runs the tests that depend on the interpreter under 3.10 and 3.15 too, which at once showed [another bug](python-3-10-refuses-a-finished-body.md).

| option that lost | why |
|---|---|
| Let other threads run, and look again | On a busy machine the worker may not have run yet, and half a sale commits. |
| Ask the collector for all work items | It walks the whole heap, for every right body that still has a reference to its transaction. |

Both were argued, and not built.

**Test.** `test_work_that_is_on_its_way_to_a_worker_stops_the_commit` in `tests/test_client_misuse.py`.

**Cost.** A weak reference for each job of any thread pool in the process. The client depends on a private class, as it did before.
