# A map of seats takes adjacent seats together

**What changed.** `SeatMap::note` and `Block::note` now take a count, so the tests in `crates/participant/src/picking/tests.rs` pass a count of one.
Four planted mistakes follow the code that they edit: `claim-overlooks-undecided-refunds`, `claim-counts-on-every-commit`, `claim-map-misses-a-plain-write` and `unbounded-abort-markers`.

**Is it as strict?** No step, assertion or seed changed, and each plant makes the same mistake for the same test to catch.

**Review.** Accepted, by a model that did not write it. Each plant's new text is the old mistake in bits, and each was run and caught.
No test covered a build that rests between picks, and that hid [a false `too_large`](../runs/breaking-regions-and-speed-work.md).
