# Under Python 3.10, `transact` refused a body that had cancelled its task

It is what remains of [python-refuses-a-finished-body](python-refuses-a-finished-body.md), and was found by reading that fix.

**How it showed.** Under a real Python 3.10, two of the three cases of `test_a_body_that_has_cancelled_its_task_commits` raised "the body returned before its work had ended".

**Cause.** `Task.cancelling` came with 3.11. Without it, a task that is clearing up looks like one that is still at work.

**Fix.** Under 3.10 the client's task factory gives each task of a body a `cancel` that notes the call. A task's private fields show a cancellation only until its next turn. To wait for every task would let its own timeout cancel it, and a part would commit.

**Tests.** Those cases, which CI now runs under 3.10, and `test_a_cancelled_task_may_end_slowly_under_python_3_10` in `tests/test_client_tasks.py`.

**Cost.** A closure for each task that a body starts, under 3.10 only.
