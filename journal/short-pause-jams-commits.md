# A short pause of every node jams commits

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** After every node has paused for under 3 s at half the peak, commits got `unavailable` for up to 10 s.

**Cause.** It is not known. 15 of 32 cores were idle meanwhile.

**Tried.** Nothing yet.

**Expected to fail:** `test_recorder[short-pause-jams-commits]`, in `tests/test_known_issues.py`.
