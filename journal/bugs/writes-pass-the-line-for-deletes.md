# Writes ended beyond the line at which deletes were refused

**Fixed.** The story of `a_shard_that_fills_a_second_time_takes_deletes_again` failed on 2 seeds of 25, at cluster version 17 too.

**How it showed.** A shard filled its own disks, and then aborted deletes as `disk_full`.

**Cause.** One line, a quarter into the reserve, stopped both a leader's last writes and its deletes. What those writes still had to log and flush took it past the line: 57 KB into a reserve of 217.
A real disk of 800 MB that was filled at full speed ended 16 MB into a reserve of 40.

**Fix.** Deletes go on until half of the reserve is left, counting the rows that are not written yet. [Their budget](full-majority-takes-no-deletes.md) is as it was. The story then took deletes on all 25 seeds.

**Cost.** Deletes that free nothing can take the room that merges have at first. Once the replica has been short for three seconds, merges have a further quarter of the reserve, and the ballast.

**Limit.** A leader that is more than half into its reserve still takes no deletes.

**Test.** `open::full_disks::a_shard_that_is_over_a_quarter_into_its_reserve_takes_a_delete` catches `deletes-stop-where-writes-end`.
