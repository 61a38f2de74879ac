# A broken pin is renewed

**Open. Found by** independent checks of backups and of storage, beside [two](restart-breaks-a-pin.md) [other](pin-fails-on-an-empty-small-disk.md) bugs.

**Seen.** A filling disk breaks a pin, as documented. Its renewal still gets 200, and only reads get 410. No read is wrong, and the replica logs a warning.

**Cause.** The catalog grants pins, and never hears of a replica's horizon.

**Not tried.** The census could carry each horizon. But a pin is of all stores, so one shard's disk would then also end the exports of the others.

**Test.** `archives::a_pin_that_a_filling_disk_has_broken_cannot_be_renewed` is expected to fail.
