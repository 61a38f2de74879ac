# A full shard refused the deletes that would free it

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** Live rows filled a majority of a shard's disks. A delete was aborted as `disk_full`, so only more space ended it.

**Cause.** A delete is logged like any write, and frees its room only after a later merge. A group that was short of room refused all writes alike.

**Fix.** A branch that only deletes is taken while the leader has three quarters of its reserve. The leader does not know how little its followers have, so it also counts what it admits,
and stops at an eighth of a reserve until its table has shrunk. Otherwise deletes of keys that do not exist would take the room that the followers' merges need.

**Limit.** The room comes back only after `retention.versions_s` and the next compaction. A disk that another program has filled to the end takes no deletes either.

**Cost.** Deletes can use an eighth of the reserve.

**Tests.** `open::full_disks::a_shard_that_live_rows_have_filled_takes_a_delete`, and the one after it.
