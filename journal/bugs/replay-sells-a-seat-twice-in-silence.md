# A replay sold a seat twice in silence

**Found by** an independent check of the operator's tools.

**Seen.** A bad program freed a seat, and an interactive transaction sold it again. Its line in `undone.jsonl` committed in the restored cluster, over the first buyer's seat.

**Cause.** A line had a transaction's writes without the reads that they rested on.

**Fix.** For each key that it read and that an earlier line wrote, a line begins with a check of what that line left. After an addition, a patch or a large value, and for scans, balances and timers, no check can say that. The line is then marked `unchecked`, which `send` refuses. A condition on an earlier line's version becomes one on its value.

**Cost.** Up to 64 MB in a restore. That holds some 400,000 keys, and beyond them every interactive line is marked.

**Rejected.** To mark every interactive line would leave an operator thousands to judge. To evaluate the reads would need the restore to go on past its instant.

**Test.** `tests/test_undone_commits.py`. The script is `testing/defects/replay-sells-a-seat-twice-in-silence.py`.
