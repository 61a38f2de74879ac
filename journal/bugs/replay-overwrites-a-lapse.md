# A replay undid a cart's lapse in silence

**Found by** an independent check of recovery and backups.

**How it showed.** A cart was open at the restored instant. Its seat and order were then corrected, and it lapsed. In the restored cluster the timer fired first, and the correction's line
committed over that. The seat was held and the order open, with no timer. The only abort was that of the timer's own line, which the manual called harmless.

**Cause.** A restored timer fires by the clock, ahead of the lines that preceded its firing. So can a timer that an earlier line sets again. Lines were checked only against earlier lines.

**Fix** (`crates/cli/src/restore/firings.rs`). A restore keeps the undone commits in a scratch file, and writes the lines once it knows which timers fired. A line that writes a key of such a timer, while that
is pending, gets the field `races_a_timer`, and so does the timer's line. `send` refuses both, and [the steps](../../docs/backup.md#after-a-mass-deletion) say how to put the writes back in order.
Two additions, or two transfers, do not race. We thought that reads do not either, [which was wrong](resent-cart-drops-its-changes.md). That later fix also keeps most timers from firing out of turn at all.

**Rejected.** To hold such a timer back as `failed` would spare the operator that step. But whoever restores without a replay would be left with carts that never lapse, and it does nothing for timers that are set again.
A check in the line cannot do it: no operation tests a timer, and the list does not know a key's value at the instant.

**Cost.** A scratch file of about the list's size, and a second pass. In memory, a byte for each timer that the list sets, and the keys' hashes of those that are pending at one time.

**Timers that outlast the archive.** The first fix missed those: they have no line, and marked none, though they are often overdue when the restored cluster starts. Now a timer that the list sets counts unless the list also cancels it.
Those from before the instant are read from each restored shard's schedule, which costs one pass over it. `test_a_line_is_held_back_by_a_timer_that_outlasts_the_archive` has both kinds.

**Test.** `test_a_line_that_a_timer_overtakes_is_held_back_and_the_lapse_stands` in `tests/test_undone_commits.py`. The script is `testing/defects/replay-overwrites-a-lapse.py`.
