# A conflict that the body's code had wrapped was not tried again

**Found by** an independent check of the clients, in 0.4.

**How it showed.** A read in an `asyncio.TaskGroup`, or in a Java future that the body joined, found a conflict. The caller got an `ExceptionGroup` or a `CompletionException`, and the body did not run again. TypeScript's `Promise.any` and a Go error made with `%v` did the same.

**Cause.** The clients knew a conflict only by the type of what the body threw.

**Fix.** Once a read has doomed a run, any failure of its body counts as that conflict, in all four. A real failure shows in the next run. Rust's reads do not fail of a conflict, and it already went by the run's state for an expired snapshot.

**Test.** `test_it_runs_again_though_its_body_has_wrapped_the_conflict` in `sdk/conformance/test_data.py`.

**Cost.** A body can no longer turn a conflict into an error of its own.
