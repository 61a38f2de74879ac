# A client's late copy revives a pin

**Open.** It is what remains of [clients-late-copy-drops-a-pin](clients-late-copy-drops-a-pin.md), and was found by reading that fix.

**How it shows.** A coordinator stalls during `pin`, and the client sends it to another. The first copy arrives after `unpin`, and the pin is back until it lapses. The next `pin` of that name gets its snapshot.
Likewise a late copy of a release still drops a new pin that names a snapshot from before the release.

**Cause.** Only a release says when its call began, and that is compared with the pin's snapshot, not with when the pin was made.

**Towards a fix.** Both calls could carry a timestamp of their own, for the catalog to order them by. That needs a new field, which earlier nodes reject, and a new timestamp after each change of the catalog's leader.

**Expected to fail:** `test_a_late_copy_of_a_pin_does_not_undo_its_release` in `tests/test_pins_and_exports.py`.
