# A short decision log beside a stalled archive

`naming::archived::a_stalled_archive_does_not_fill_a_short_log` came with [parcels beside an archiver](../parcels-and-archivers.md), and was changed once before it was first merged.

It bounds every log at 256 KiB, stops the archiver, and demands that a hundred orders of 8 KiB commit. It found two faults in the decision leader, which were mended with the test unchanged.

Then shards began to log a trickle of commits only every 250 ms. The one shard of orders made an entry of more than its whole bound, and refused the 77th order as busy. That shard knows nothing of archivers, and no real bound is under 256 MiB.

The orders now go to four shards. The decision group has the same bound, orders, pace and seed, and each must still commit.
With either of the two mends taken out, the changed test fails as the first did.

## Review

An independent reading, which ran nothing, **found it as strict.** The test is about the decision group's log, which takes the same bodies under the same bound, and the test still demands that parcels were logged whole.
The first version was wrong to hold a shard to 256 KiB: a shard's batch may be 512 KiB, and `LEAST_LOG_BYTES` is 256 MiB. The two failures without the mends were not repeated.
