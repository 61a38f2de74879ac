# A map of seats takes adjacent seats together

**What changed.** `SeatMap::note` and `Block::note` now take a count, so the tests in `crates/participant/src/picking/tests.rs` pass a count of one.
Four planted mistakes follow the code that they edit: `claim-overlooks-undecided-refunds`, `claim-counts-on-every-commit`, `claim-map-misses-a-plain-write` and `unbounded-abort-markers`.

**Is it as strict?** No step, assertion or seed changed, and each plant makes the same mistake for the same test to catch.

**Review.** By a model that did not write it. The three plants about claims make their old mistakes in bits, and were run and caught.
**`unbounded-abort-markers` was missed**, probably since bits leak too slowly for the test of growth to see. A new unit test counts the words that are kept, and now catches it.
No test covered a build that rests between picks, and that hid [a false `too_large`](../runs/breaking-regions-and-speed-work.md).

**Second reading,** of that unit test, by another model. It catches the plant: the 65 attempts from the floor on span two words, and without the removal a third is soon kept.
It calls `note_floor` itself, so it would not notice a leader that stopped calling that.
