# Groups of twelve wrote a fifth more log under load than they had to

**Found by** [the measurement of the fixes' cost](../runs/second-fixes-after-372662da.md#what-they-cost). [The default groups of twelve](coordinator-majority-is-not-enough.md) brought it. Nothing was lost.

**Seen.** One machine carried 66,000 to 72,000 of the peak's 81,000 a second, and up to 943,000 buyers gave up. The logs took 10,400 bytes for each commit, where twelve copies at the old size come to about 9,000.

**Cause.** A coordinator that is short of cores, and has three busy groups, packs entries with LZ4, which makes them a quarter larger. With groups of five only an application's own ids did that.
With every node in every group, the ordinary peak does. Entries of over 1 MiB got LZ4 too, and entries grow just when the disks are behind. The peak then needed about 1,100 MB/s (calculated), and the disk gave about 940.

**Fix.** A group of over five members packs every entry from 16 KiB to 4 MiB with Zstandard. The logs now take 9,000 bytes for each commit, and [80,500 buy in a second](../runs/twelve-on-one-machine.md).

**Cost.** By [the coders' rates](../packing.md), about 1 µs more for each checkout on the leader and 0.7 on each follower, and a turn of up to 10 ms for the largest entry.

**Test.** `a_group_of_twelve_packs_tightly_even_when_it_is_short_of_cores_or_its_disks_are_behind`.
