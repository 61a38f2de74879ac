# What the rebuilt commit path has left

None of these gives a wrong answer, and none has a test yet.

## A new feed can expire at once

**What a user sees.** On a busy cluster with groups of twelve, the change feed answers 410 to a cursor from just before its first read. c05bddb9 served such a cursor for as long as any member had that log.

**What to do.** Read the feed from `now` before you take the snapshot that you will go on from. Each read keeps the feed for a day.

**Cause.** While nobody reads the feed, commits name [parcels](../fewer-bytes-in-the-decision-logs.md), of which each member has only a piece. The leader keeps its last 32 MiB whole, in memory, so an older cursor or a change of leader loses them.
The fix is that page's step D, in which a lender rebuilds parcels. That would also give clusters with a feed or an archiver the smaller logs.

## Ids of an application's own making

**What a user sees.** With all twelve coordinators on one disk, callers that make their own ids wait longer than others. In [short runs](../many-groups-on-one-disk.md), the median was 68 to 92 ms at 0.6 of the peak. At the whole peak it was 177, the p99 was over 2 s, and two buyers gave up.

**What to do.** Let the client make the ids, or give `init` `--decision-groups 4`, as c05bddb9 did.

**Cause.** Such ids keep all [eleven groups](../threads-for-the-groups.md) busy, and each has twelve logs. One log for each node would share those syncs.

## Ballast does not shrink

A shard's replica that has had [value logs](../values-written-once.md) keeps their ballast after they have gone. On disks of 800 MB it stayed at 80 to 128 MB, and writes were refused with the tables at 75%, until a merge needed that room.
