# A body that leaves a task running commits only some of its writes

**Open.** [An independent check](../runs/breaking-the-fixes.md#what-remains) found it.

**How it shows.** A `transact` body takes a seat, starts a task that reads and then writes the order, and returns without awaiting it. The seat is sold. The late write raises an error that nobody sees.

**Cause.** The client commits what has been written when the body returns.

**Towards a fix.** The TypeScript client refuses to commit while one of the body's reads is unanswered, and Python, Go and Java could too. That misses a task which waits for anything else. Only Python is tested.

**Expected to fail:** `test_a_body_that_leaves_a_task_running_commits_all_of_its_writes_or_none` in `tests/test_open_bugs.py`.
