# The feed never passes a frozen first coordinator

**This is open.** No fix has been tried yet.

**Found** by an independent check of the clients.

**How it shows.** With a timeout of 3 s or less, the TypeScript client's feed fails for as long as its first coordinator is frozen. Go has the same code.

**Cause.** Each start of the feed begins at the first URL, and gives it 3 s.

**Expected to fail:** [`feed-never-passes-the-first-coordinator.py`](../../testing/defects/feed-never-passes-the-first-coordinator.py).
