# A timer never fired

**How it showed.** In `carts` seed 5880200600138 a timer was still pending 60 s after everything had healed.

**Cause.** A shard's new leader normally stops at the first timer that it finds, notes that it has timers, and asks for the date. This one had already been told the date, in answer to its node's earlier life.
So its first pass offered every timer and reached the end of the schedule without that note. It then took itself for a shard without timers, and repeated no offer whose firing had failed.

**Fix.** Making an offer counts as having timers (`crates/participant/src/leader/offers.rs`).

**Test.** `timers::a_leader_that_is_told_the_date_unasked_repeats_its_first_offers`, and the seed.
