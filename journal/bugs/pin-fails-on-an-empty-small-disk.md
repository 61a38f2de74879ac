# A pin failed on an empty small disk

**Found by** an independent check of storage and copies.

**Seen.** On volumes of 1 GB that were under 1% full, reads at a pin got 410 after a minute.

**Cause.** A shard heeded pins only with `log_bytes` free besides its reserve. That is 1 GiB, and a bound on memory.

**Fix.** It heeds them while 20% or 8 GiB is free, as the coordinators keep their old log, and logs a warning when it lets them go.

**Its renewal** still got 200 once a filling disk had broken a pin. Shards now tell the catalog the earliest snapshot that they have, and it answers 410: `archives::a_pin_that_a_filling_disk_has_broken_cannot_be_renewed`.

**Test.** `archives::a_pin_holds_on_an_empty_disk_that_is_smaller_than_the_logs_memory`. The script is `testing/defects/pin-fails-on-an-empty-small-disk.py`.
