# A claim with no rival was busy on every try

**Found** by an independent check of the stores' operations.

**How it showed.** In a partition of 370,000 ticket codes, which is within the limit of 16 MiB, a claim for the one pair got `busy` after a second, every time.

**Cause.** A seat with a stem of its own takes about 400 bytes of a map, for a row that counts as 44. A map that was alone could have eight times the limit, so it was dropped in mid-build.
And it counted as alone only while no other partition of the shard had a map. Beside other claims, any map of over 64 MiB was dropped.

**Fix.** The largest map may have twelve times the limit, which a test shows to hold the worst keys. It does not count towards the 64 MiB of the others.

**Not chosen.** A smaller form for a seat that is alone. That is a second form of every set in the map, for keys that claims were not made for.

**What remains.** Two such partitions in one shard, with claims in both at once, push each other out.

**Cost.** A leader's maps can take 256 MiB, where they took 128. It needs such a partition to get beyond 80.

**Tests.** `the_map_of_any_partition_within_the_limit_has_room`, `claims::a_large_map_is_built_to_its_end_beside_claims_in_another_partition`, and [the script](../../testing/defects/lone-claim-is-busy-for-good.py).
