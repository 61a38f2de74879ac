# Under Python 3.10, `transact` refuses a body that has cancelled its task

**What you would see.** Under Python 3.10, `transact` refuses a body whose cancelled task is slow to end, or swallows its cancellation. Nothing is written.

**What to do.** Await the task after you cancel it, or use Python 3.11.

**Open.** It is what remains of [python-refuses-a-finished-body](python-refuses-a-finished-body.md), and was found by reading that fix.

**How it shows.** Under a real Python 3.10, two of the three cases of `test_a_body_that_has_cancelled_its_task_commits` raise "the body returned before its work had ended".

**Cause.** `Task.cancelling` came with 3.11. Without it, a task that is clearing up looks like one that is still at work.

**Towards a fix.** A task's private fields show a cancellation, but only until its next turn. To wait for every task would let its own timeout cancel it, and a part would commit. Neither has been tried.

**Expected to fail:** `test_a_cancelled_task_may_end_slowly_under_python_3_10` in `tests/test_client_tasks.py`. It has the client take its path for 3.10 under any version.
