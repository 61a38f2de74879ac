# A pin failed on an empty small disk

**Found by** an independent check of storage and copies.

**Seen.** On volumes of 1 GB that were under 1% full, reads at a pin got 410 after a minute.

**Cause.** A shard heeded pins only with `log_bytes` free besides its reserve. That is 1 GiB, and a bound on memory.

**Fix.** It heeds them while 20% or 8 GiB is free, as the coordinators keep their old log, and logs a warning when it lets them go.

**Left.** The renewal of a pin that a filling disk has broken still gets 200.

**Test.** `archives::a_pin_holds_on_an_empty_disk_that_is_smaller_than_the_logs_memory`. The script is `testing/defects/pin-fails-on-an-empty-small-disk.py`.
