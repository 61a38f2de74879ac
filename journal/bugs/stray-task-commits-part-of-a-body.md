# A body that left a task running committed only some of its writes

**Found** by [an independent check](../runs/breaking-the-fixes.md#what-remains).

**How it showed.** A `transact` body took a seat, started a task that read and then wrote the order, and returned without awaiting it. The seat was sold, and the late write raised an error that nobody saw.

**Cause.** The client committed what had been written when the body returned.

**Fix.** Python, Go and Java now refuse a body that returns while one of its reads is unanswered, as TypeScript did. Python and Java also refuse one that returns an unfinished future, and TypeScript one that is a generator.
With asyncio the client can see more: it refuses while [a task that the body started](python-refuses-a-finished-body.md) has the transaction in a variable, even one that has not begun. In Rust a read borrows the transaction, so the compiler refuses.

**Not chosen.** To search threads' frames too. A thread that has written, and signalled that it has, may still be in its frame, so a right program would be refused now and then.

**Cost.** A body must await or cancel each task that has its transaction. The tasks are searched only if the transaction's reference count has grown.

**What remains:** [a thread that waits for something else](late-thread-misses-its-commit.md).

**Tests.** `test_a_body_that_returns_before_its_read_is_answered_commits_nothing` in four languages, `test_a_body_that_leaves_a_task_running_commits_all_of_its_writes_or_none`, and `tests/test_client_misuse.py`.
