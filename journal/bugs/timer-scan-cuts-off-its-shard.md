# A scan of timers cut a shard off from its coordinators

**Found** by an independent check of the stores' operations.

**How it showed.** Two pages of 10,000 timers, in a partition with a long name, got 504 for good. With five, coordinators dropped their connections to the shard's leader, and unrelated commits waited up to 2.9 s.

**Cause.** Each item repeats its partition's name, which did not count towards the 4 MiB that a shard returns. The answer outgrew what a coordinator decodes, and then a frame.

**Fix.** The name counts, so such a read gets 413. A page ends before it would alone be too large. No other answer repeats anything that is not counted, but for one cursor a page, and a thousand of those fit in the margin.

**The first fix** did not end the page. An independent test found that `ledgerline timers` then listed nothing for such a partition.

**Not chosen.** To count the name towards a page's 1 MiB, so that pages end sooner. A transaction's reads are made again at its commit. During an upgrade, a new leader would then have checked a shorter page than the caller had read from an old one.

**Cost.** For that reason, a transaction that has read a page of 4 MiB of timers is aborted as `too_large`. That takes thousands of them, and a partition's name and a key of over about 360 bytes.

**Tests.** `back_office::each_listed_timer_counts_its_partitions_name_towards_the_size_of_an_answer`, the one after it, [the script](../../testing/defects/timer-scan-cuts-off-its-shard.py), and [one for the lone page](../../testing/defects/one-page-of-timers-is-too-large.py). The history's model counts the name too.
