# `transact` skipped an async body in a `lambda`

**Found** on `372662da` by an independent check of the clients.

**How it showed.** `transact` returned a value, raised nothing and sold nothing.

**Cause.** It asked whether the function was async, and not what the function returned.

**Fix.** Both Python clients refuse a body that returns a coroutine, or a generator that holds the transaction, and write nothing. That also catches a missing `await` in the asyncio client, which committed the first part of a body.

**Cost.** A body can no longer return a coroutine as its value.

**Tests.** `test_a_body_that_returns_its_work_undone_commits_nothing`, which fails without the fix. The script is [`blocking-transact-skips-an-async-body.py`](../../testing/defects/blocking-transact-skips-an-async-body.py).
