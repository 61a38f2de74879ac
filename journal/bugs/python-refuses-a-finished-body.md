# The asyncio client refused bodies that had no work left

**Found** on `4aec8128` by an independent check of the fixes to the clients. It came with `b859dae3`: the clients of 76122f10 and 372662da commit all three bodies.

**How it shows.** `transact` raises `RuntimeError`, "the body returned before its work had ended", and sells nothing. No data is harmed. The bodies are:

- One that cancels a task, `wait_for(txn.read(…))`, whose answer it no longer needs.
- One that gives its transaction to a queue's worker and awaits `join()`. The worker has finished the job, and waits for the next.
- One that lends its transaction to an `async with` block, and returns when the block has ended.

**Promise.** Programs that follow the documents of 372662da keep working. The first body also keeps [the new rule](stray-task-commits-part-of-a-body.md), to "await or cancel each task that has its transaction".
The changelog does name "an asyncio task that still has the transaction", but says that such a body "used to commit a part". These committed everything.

**Cause.** `AsyncTransaction._run` gives a cancelled task one turn, and one that waits for an inner task needs more. And `_is_used_by` takes any variable that still names the transaction for work to come.

**Fix.** Only tasks that the body started, directly or not, count as its work. They inherit a mark in their context. A cancellation gets 50 turns of the loop to reach inner tasks.
Tasks that it has reached are awaited for up to the client's timeout, and then the search is repeated.

**Not chosen.** To list all tasks before each body, which takes quadratic time with many buyers. Or to wait some seconds for every task: its own timeout could cancel it meanwhile, and a part would commit.

**Cost.** An older task that was handed the transaction, and is not awaited, stops the commit only while its read is unanswered. It cannot be told from one that has finished, so it joins [late-thread-misses-its-commit](late-thread-misses-its-commit.md).
Python 3.10 does not say that a task is being cancelled. There it must end as cancelled within the 50 turns, or the body must await it.

**Other clients,** by reading. None searches tasks. Go and Java count unanswered reads, so they too can refuse a body that has cancelled a read without waiting for it to return. TypeScript counted them in 372662da. In Rust a dropped read is gone.

**Tests.** `tests/test_client_tasks.py`. The script is [`python-refuses-a-finished-body.py`](../../testing/defects/python-refuses-a-finished-body.py).
