# A write that comes after its body has returned misses the commit

**Open.** It is what remains of [stray-task-commits-part-of-a-body](stray-task-commits-part-of-a-body.md).

**How it shows.** A body starts a thread, a goroutine or a JavaScript promise, and returns while that waits for something other than a read. The earlier writes commit. The late one throws, or in Go panics.
The same goes for an asyncio task that the body did not start, such as a queue's worker that is handed the transaction.

**Cause.** When the body returns, the client has seen the same calls as from a body that is done. These runtimes do not say who else holds the transaction.

**A failed attempt.** Python does count references, so a prototype refused any body whose transaction was still held when it returned. Both tests below passed.
It also refused right programs, such as `test_a_body_commits_though_an_older_task_still_names_its_transaction`, whose worker has done its part and waits for the next job. That is [a bug which has been fixed once](python-refuses-a-finished-body.md). Go, Java and JavaScript have no such count.

**No rule can do both.** Let a worker hold the transaction, wait until `transact` has returned, and then read a file that says whether to write. If it does not, the program is right, and its body must commit. If it does, the body must not.
The two runs are the same in every byte until the call has ended.

**Towards a fix.** Refusing the transaction to other threads comes too late, since the first use is the late write. Only a new interface would do, in which a body declares its end or starts its tasks through the client.

**Expected to fail:** `test_a_body_that_leaves_a_thread_waiting_commits_all_of_its_writes_or_none` and `test_a_body_that_leaves_an_older_task_at_work_commits_all_or_nothing` in `tests/test_open_bugs.py`.

**An independent review**, by argument alone, found that the argument stands for a worker that was there before the body. A thread or promise that the body itself starts can be seen, through an inheritable thread-local in Java or `async_hooks` in Node. Refusing such a body is left to try, though it would also refuse a right one that happens to start a pool's thread.
