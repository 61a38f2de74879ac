# The archive stood still while one decision group was down

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** One decision group lost its majority, and the other went on selling. A restore neither had those sales nor listed them in `undone.jsonl`.

**Cause.** The archiver let no log get far beyond the lowest mark, because a restore kept every unresolved commit in memory.

**Fix.** The logs wait only for those that can be read. A read is given up once another group's is done and its own group is found to lack a majority, since each silent member would take six seconds.
A restore leaves a group's part of a segment in the archive while none of it is resolved, and reads it again in its turn. Without that, a long outage under load would have made the archive too large to replay. The archive's format is unchanged.

If the group returns, every instant can be restored. If not, the last instant is still that group's mark, for [the reason that the feed stands still](feed-stands-still.md). The later sales are listed in `undone.jsonl`, as following a gap, since they may rest on a commit that was never copied.

**Cost.** A restore reads the segments of an outage once more for each group that sold. An unfinished restore of an earlier build begins again.

**Tests.** `archived_outages::a_restore_lists_the_sales_that_were_made_while_a_group_was_down` and `a_log_that_was_copied_long_after_the_others_is_restored_in_order`. The script is [archive-stands-still-without-a-group.py](../../testing/defects/archive-stands-still-without-a-group.py).
