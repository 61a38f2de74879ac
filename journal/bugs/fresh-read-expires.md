# A read without a snapshot was told that its snapshot had expired

**How it showed.** A read waited for a key in doubt for longer than `versions_s`, and got 410, which tells a caller not to try again.

**Cause.** The gateway chose the snapshot, and passed on the shard's word that it had expired.

**Fix.** It drops the answers that it has, takes a new snapshot, and asks every shard again, for as long as the timeout allows. It does so under a new number, so that
no late answer from the old snapshot is mixed in.

**Test.** `expiry::a_read_that_outlasts_the_snapshot_chosen_for_it_gets_another`. The checker no longer excuses such a 410.

**Cost.** The gateway keeps a read's whole plan until it ends. The queries' bytes are shared, and were charged already.

**Checked.** An independent check read it for answers mixed across snapshots and for leaked places, and found none.

An independent check ran its script once more, unchanged, after the fix, and it passed.
