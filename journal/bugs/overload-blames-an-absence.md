# An overloaded cluster said that a part of it was away

**How it showed.** Too many reads at once were told that a part of the cluster "is behind or away", though every node was up.

**Cause.** A shard with too many reads, and a gateway whose share for a group was taken, both gave the answer that was meant for an absent group.

**Fix.** `f89f030a` tells them [that it has too many requests](../one-hot-partition.md#overloaded-is-not-away). The bug stayed listed, so it was tried again: 1,500 HTTP connections for 4 s, on `ledgerline dev` and three cores of a busy machine.

| each request | `c05bddb9` | `710a353a` |
|---|---|---|
| Four filtered scans of 5,000 documents | 12,101 told "away" | None, and 12,095 "too many" |
| 500 reads of one key | 3,572 | None, and 5,674 "too many" |

Nor was any told so in 10 s on one core. A leader so starved that it misses three questions in a row is still called behind or away, since a gateway cannot tell it from one that is cut off.

**Tests.** `too_many_reads_are_not_told_that_their_shard_is_away` for the shard, and `reads_that_fill_a_gateways_share_are_told_whether_their_shard_is_away`, which also freezes it.
