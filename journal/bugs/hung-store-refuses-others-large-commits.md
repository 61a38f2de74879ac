# A hung store had other stores' large commits refused

**Found** by an independent check of the commit path.

**How it showed.** While one store's disks hung, a commit of 2.5 MB to another, which was well and idle, got `busy` on every try. With fifty shards, 0.5 MB was enough.

**Cause.** Half of the feeds' 48 MiB is shared out, and the other half went to whoever first needed it. The hung shards took all of that, and a share can be far smaller than one commit.

**Fix.** The last quarter of that half, 6 MiB, is only for shards that are within their shares. A shard whose feed has not moved for a second may not take the third quarter either, so sound shards keep room for bursts.

**Not chosen.** Only the rule about a second: a busy shard fills the room sooner than that. Or nothing beyond its share for a stalled shard: with fifty shards, a pause of its disks would then stop its sales almost at once.

**What remains.** A shard that has nothing unlogged cannot be told from a sound one. So several that hang can still fill the room, if each is sent a commit of megabytes as its first.

**Cost.** One shard can have 18 MiB beyond its share unlogged for each decision group, where it had 24, and 12 once it has stalled. Full feeds open further groups at that 18 MiB.

**Tests.** Two in `feed_budget.rs`, and [the script](../../testing/defects/hung-store-refuses-others-large-commits.py).
