# Checks made an undone line too long

**Found by** an independent check of the fixes to backups.

**Seen.** A refund of 3,600 operations gained 900 checks in `undone.jsonl`, and `send` refused it.

**Cause.** The fix of [replay-sells-a-seat-twice-in-silence](replay-sells-a-seat-twice-in-silence.md) added checks without regard to a request's limits.

**Fix.** A line that would have too many operations or bytes is written as it committed, with all its reads `unchecked`.

**Cost.** Each line is encoded twice.

**Test.** `checks_make_no_line_too_large_to_send` in `undone.rs`. The script is `testing/defects/checks-make-an-undone-line-too-long.py`.
