# What the rebuilt commit path has left

None of these gives a wrong answer. [A new feed can expire at once](new-feed-expires-at-once.md), and [ballast does not shrink](ballast-does-not-shrink.md). The third has no test yet.

## Ids of an application's own making

**What a user sees.** With all twelve coordinators on one disk, callers that make their own ids wait longer than others. In [short runs](../many-groups-on-one-disk.md), the median was 68 to 92 ms at 0.6 of the peak. At the whole peak it was 177, the p99 was over 2 s, and two buyers gave up.

**What to do.** Let the client make the ids, or restore into a new cluster, which has [fewer groups](../a-fixed-number-of-groups.md).

**Cause.** Such ids keep all [eleven groups](../threads-for-the-groups.md) busy, and each has twelve logs. One log for each node would share those syncs.
