# A write that comes after its body has returned misses the commit

**Open.** It is what remains of [stray-task-commits-part-of-a-body](stray-task-commits-part-of-a-body.md).

**How it shows.** A body starts a thread, a goroutine or a JavaScript promise, and returns while that waits for something other than a read. The earlier writes commit. The late one throws, or in Go panics.
The same goes for an asyncio task that the body did not start, such as a queue's worker that is handed the transaction.

**Cause.** When the body returns, the client has seen the same calls as from a body that is done. These runtimes do not say who else holds the transaction.

**Towards a fix.** Refusing the transaction to other threads comes too late, since the first use is the late write. Only a new interface would do, in which a body declares its end or starts its tasks through the client.

**Expected to fail:** `test_a_body_that_leaves_a_thread_waiting_commits_all_of_its_writes_or_none` and `test_a_body_that_leaves_an_older_task_at_work_commits_all_or_nothing` in `tests/test_open_bugs.py`.
