# A short pause of every node jammed commits

**How it showed.** After every node had paused for under 3 s at half the peak, commits got `unavailable` for up to 10 s, while 15 of 32 cores were idle.

**Cause.** A decision group finds a kept commit by its attempt's number, in a list that it kept sorted by inserting from the back. That is cheap while attempts commit nearly in order.
After a pause, tens of thousands are under way and commit in any order, so each insertion took time in proportion to the backlog. In a profile it was two thirds of the coordinators' own work, on leaders
and followers alike. A coordinator has one thread for that, which is why other cores were idle. Decisions then took over a second, the shards asked about every attempt, and the backlog fed itself.

**Fix.** The index is a tree (`crates/coordinator/src/decision/feeds.rs`). [Attempts that are in line at a busy shard](retries-outlast-the-surge.md) are also no longer aborted at once.

**Test.** `feeds::tests::a_backlog_costs_no_more_to_keep_for_committing_out_of_order`.

**Measured.** A small cluster on six cores of a busy machine, with 28,000 buyers a second, and every node paused for 2.9 s. One run each.

| | commits in each of the next seconds | from proposal to decision, ms |
|---|---|---|
| before | 19,600, 18,700, 8,900, 12,600 | 70, 380, 1,090, 1,620 |
| after | 37,400, 40,200, 34,200, 39,000 | 26, 10, 11, 10 |

The recorder's run that first showed it needs 32 quiet cores, and has not been repeated with the fix.

**Cost.** None that was seen. No format changed.

**Fixed separately.** A leader was also [handed back](hand-back-in-mid-backlog.md) to its preferred node in mid-backlog after a power cut.

**Checked.** An independent check read the index, and found nothing. It ran nothing aimed at it.
