# A full shard refuses the deletes that would free it

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** Live rows fill a majority of a shard's disks. A delete is aborted as `disk_full`, so only more space ends it.

**Cause.** A delete is logged like any write, and frees its room only after a later merge. A group that is short of room refuses all writes alike.

**Towards a fix.** Not tried: keep part of the reserve for branches that only delete.

**Expected to fail:** `open::full_disks::a_shard_that_live_rows_have_filled_takes_a_delete`.
