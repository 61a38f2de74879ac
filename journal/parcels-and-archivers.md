# Parcels and archivers

**Parcels stay, and now work beside an archiver that keeps up.** The change feed still ends them.

## The problem

Every real cluster runs an archiver, and its hold ended [parcels](fewer-bytes-in-the-decision-logs.md). So 1,540 lines served only the benchmark.
Beside an archiver, the coordinators wrote 840 MB/s at the peak, where one disk sustains 450. On separate machines the losers' p99 went from 445 to 754 ms.

## The design

It rests on two things that were there. A live parcel outlasts the loss of any five disks for however long it lives, which is all that `testing/models/pieces.py` shows. And the log's owner says when one is released.
So **no rule about quorums changes**, and there is no new model. The invariant is in `crates/coordinator/src/decision/unread.rs`:

> Whatever a hold keeps names only parcels that are live, or that a later entry has whole.

1. **A parcel is *unread*, and so live, until every archive's hold has passed the last entry that names it.** That is replicated state, and checkpoints have it. Such entries stay in the trail.
2. **A replica lends entries together with their live parcels**, in one answer, so both are of one history. The leader has them in memory. A follower refers the archiver to it, and gathers pieces only while it knows of no leader.
3. **The archiver rewrites each such entry** into one that carries its bodies, and takes its cursor from the original. So an archive has the format that it had, restores do not change, and refused buyers' bodies still reach no archive.
4. **If a hold is 2 s behind, no more parcels are made. At 3 s the unread ones are logged whole**, each at that age, so they come no faster than they were made. The same happens sooner if the log would be 40% and 50% full with them.
   An archiver that returns reads on from the naming entries until it has met those parcels.
5. **A replica refuses a cursor from before a parcel that is gone**, as it does at a gap in its trail. So nobody reads ahead for one that will not come.
6. **Only a continuous archiver's hold allows parcels**, from cluster version 19, and not while a base copies the coordinators' groups. No checkpoint whose feeds refer to a parcel is lent, and under load nearly all do.
7. **If the pieces cannot be had**, which is beyond the promises, the leader gives the parcels up and the archive shows a gap. It waits as long as the trail does: ten seconds if they seem lost or a log or disk fills, and otherwise ten minutes.
