# A shard that filled a second time refused deletes

**Found** by an independent check of [deletes on full disks](full-majority-takes-no-deletes.md), and then shown in the simulator.

**How it showed.** A full shard took deletes up to its budget, was given more space, and filled again. It then refused them as `disk_full`.

**Cause.** The budget was paid back only by the table's shrinking between two deletes, and the table had grown again by the next.

**Fix.** The budget begins afresh whenever the replica has its reserve and its group takes writes. That costs nothing.

**Test.** `open::full_disks::a_shard_that_fills_a_second_time_takes_deletes_again`.
