# A client's late copy of a release dropped a new pin

**Found by** an independent check of the fixes for dates and orders. 372662da has it too.

**How it showed.** A Python program called `unpin` and then `pin` with one name, while a coordinator was paused for about a second. Both succeeded. The coordinator resumed, and the new pin was gone.

**Cause.** After a silence each client sends the release to another coordinator, and each copy gets [a timestamp](late-copy-removes-a-kept-host.md) of its own on arrival.

**Fix.** All five clients fetch a snapshot first, and name it in every copy. The catalog keeps a pin of a later one. The order had that field already, and only the leader's result is logged, so no format changes.

**Cost.** One more round trip for `unpin`. Python's needs nodes of this build, since earlier ones reject the parameter.

**What remains:** [other late copies](late-copy-revives-a-pin.md).

**Tests.** `test_a_late_copy_of_a_release_spares_the_next_pin`, in the conformance suite and for Python. The script is [`clients-late-copy-drops-a-pin.py`](../../testing/defects/clients-late-copy-drops-a-pin.py).
