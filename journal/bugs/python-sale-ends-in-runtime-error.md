# A sale in Python ended in a `RuntimeError`

**Found** on `372662da` by an independent check of the clients.

**How it showed.** At the process's limit of threads, a late answer made `commit` raise "can't start new thread". The buyer had paid, and the application had no id.

**Cause.** The blocking client starts threads for a patient resend, for a batch and for its window's timer. Any exception of such a step passed straight to the caller.

**Fix.** Both clients throw a failed step's exception into the call, which raises `OutcomeUnknown` with the id once a send has begun. If no thread can start, the resend or the batch runs in the caller's thread, and the window does without its timer.

**Cost.** Without threads, a patient resend blocks its caller, so a frozen coordinator is passed more slowly.

**Tests.** Four in `tests/test_client_mishaps.py`, which fail without the fix. The script is [`python-sale-ends-in-runtime-error.py`](../../testing/defects/python-sale-ends-in-runtime-error.py).
