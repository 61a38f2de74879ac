# A client's late copy revived a pin

**Found by** reading [the fix for a late release](clients-late-copy-drops-a-pin.md).

**How it showed.** A coordinator stalled during `pin`, and the client sent it to another. The first copy arrived after `unpin`, and the pin was back until it lapsed. The next `pin` of that name got its snapshot.
Likewise a late copy of a release dropped a new pin that named a snapshot from before the release.

**Cause.** Only a release said when its call began, and that was compared with the pin's snapshot, not with when the pin was made.

**Fix.** All five clients fetch a timestamp for each call, and send it in every copy as `began`. From cluster version 17 the catalog logs the latest order about each of the last 1,024 names.
An earlier one changes nothing, and is answered as if it had come just before. If no such answer would be true, it gets 400. One that is older than a forgotten name gets 504.
To keep this in the leader's memory would have had every client fetch a new timestamp after an election.

**Cost.** One more round trip for `pin`, and up to 22 kB in the catalog's checkpoint. Earlier nodes reject the field. The Rust client, which `export` uses, leaves it out until the upgrade is finished.

**Tests.** `test_a_late_copy_of_a_pin_does_not_undo_its_release` and the next in `tests/test_pins_and_exports.py`, one of that name in the conformance suite, and `orders::a_callers_late_copy_revives_no_pin_after_a_restart`.
