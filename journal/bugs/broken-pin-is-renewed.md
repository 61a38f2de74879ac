# A broken pin was renewed

**Found by** independent checks of backups and of storage, beside [two](restart-breaks-a-pin.md) [other](pin-fails-on-an-empty-small-disk.md) bugs.

**Seen.** A filling disk broke a pin, as documented. Its renewal still got 200, and only reads got 410.

**Cause.** The catalog grants pins, and never heard of a replica's horizon.

**Fix.** While anything is pinned, each replica sends its horizon with its answer to the census. A renewal gets 410 once a shard's leader or majority has passed its snapshot. The pin is extended all the same, so that one shard's disk does not end a running export of another store.

**Cost.** One more small message a second from each store node, and it needs cluster version 16. The catalog hears up to a second late. An interrupted export of any store begins again.

**Test.** `archives::a_pin_that_a_filling_disk_has_broken_cannot_be_renewed`.
