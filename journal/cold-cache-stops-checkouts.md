# Checkouts nearly stop on a cold cache

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** With a page cache that is emptied 20 times a second, checkouts fell from 16,000 a second to under 4,000, and one waited for 14 s.

**Cause.** Not confirmed. A small branch also started again whenever its block was evicted between its fetch and its use, as in
[cold-commit-starves](cold-commit-starves.md). That is mended. But every cold checkout still waits for the disk, a shard has one fetch under way at a time,
and a read request keeps nothing that is fetched for it.

**Tried.** The recorder's `cold:payments` was run at `RATE=0.15`, on six cores of a machine with a load of 60 to 90.
Without pins it passed twice, and 15 and 1,205 buyers gave up. With them it passed twice with none giving up, and once failed `resumes` with 35,592,
on the busiest machine. Those runs are too noisy to show a gain or a loss.

**Expected to fail:** `test_recorder[cold-cache-stops-checkouts]`, in `tests/test_known_issues.py`.

**It may have become worse.** At `RATE=0.2`, [the independent check](../docs/test-records.md) lost 75,757 buyers to this fault before the fixes for [cold commits](cold-commit-starves.md) and
[stalled reads](stalled-reads-keep-leader.md), and 251,541 after them. The machine was much busier the second time, so a comparison on a quiet one is still needed.
The expected failure is a short run with small tables, and may not show the bug.
