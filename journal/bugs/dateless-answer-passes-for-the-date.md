# One coordinator that did not know the date had a fast clock's ids dated ahead

**Found by** an independent check of the clients, in 0.4.

**How it showed.** A coordinator restarted while it was cut off. On a machine that was two hours ahead, some of the Rust client's first ids, and of `ledgerline id`, kept that lead. A cart of one second then held its seat for two hours.

**Cause.** All five clients took an answer without a date for a check of their clock, though other coordinators knew it.

**Fix.** Such answers count only once they have gone on for a second with no other. They must count in the end, because a cluster can commit while too few of its clocks are heard to tell a date.

**Tests.** `test_a_client_waits_a_while_for_the_date_and_then_does_without` in `sdk/conformance/test_streams.py`, and tests of the clock in `tests/test_client_clocks.py` and `crates/client/src/clock.rs`.

**Cost.** While no coordinator knows the date, a new client's first id takes a second.
