# No snapshot could be pinned while commits went undated

**Found by** an independent check of the fixes for dates, which had caused it.

**How it showed.** One coordinator was down, and another's clock 2 s slow. After 38 s, pinning a new snapshot got 410.

**Cause.** A snapshot's age was taken from the calendar alone.

**Fix.** The leader also goes by when it issued the timestamp.

**Test.** `orders::a_new_snapshot_can_be_pinned_while_commits_go_undated`.

**What remains.** An undated snapshot from an earlier leader's term is still refused.
