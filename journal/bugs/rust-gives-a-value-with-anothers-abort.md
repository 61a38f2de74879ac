# Rust's `transact_with_id` gave its value beside another call's abort

**Found by** an independent check of the clients, from reading 0.4. A second found the two smaller faults below in the same way.

**How it would show.** A call's decision leader died, and its id was aborted as `unavailable`. That outcome has no content, and so answers any. A later call under the id got it, together with its own body's value, which is promised only beside a verdict about that run. Nothing was committed.

**Fix.** There is no value beside `unavailable`, as there was none beside `cancelled`. The other clients give no value with any abort.

**Test.** `test_no_value_comes_with_an_abort_that_may_be_another_calls` in `sdk/conformance/test_streams.py`.

**Cost.** A run that was itself aborted so loses its value too.

| also fixed | test |
|---|---|
| `transact` sent an empty commit for a body that neither read nor wrote. It now takes a snapshot, as the others do. | `test_a_body_may_neither_read_nor_write` in `sdk/conformance/test_bodies.py` |
| `Feed::next`, if called again after a page that it could not decode, went on with the next page. It now asks again from its cursor. | None: no build sends such a page. |
