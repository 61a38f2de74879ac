# Clients kept a clock that had been wrong

**Found** on `372662da` by an independent check of the clients.

**How it showed.** After the application's clock had been nine hours ahead for one commit, every later sale was rejected.

**Cause.** The UUID libraries of TypeScript, Go and Rust never let an id's date go back. Python and Java read the clock each time.

**Fix.** All three put the clock's own date in each id.

**Cost.** Ids of one process no longer always ascend, which nothing promised.

**Tests.** `test_new_ids_follow_a_clock_that_is_put_right` in the conformance suite, and one each in Go and TypeScript. The script is [`client-keeps-a-wrong-clock.py`](../../testing/defects/client-keeps-a-wrong-clock.py).
