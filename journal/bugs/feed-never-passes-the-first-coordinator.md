# The feed never passed a frozen first coordinator

**Found** by an independent check of the clients.

**How it showed.** With a timeout of 3 s or less, the TypeScript client's feed failed for as long as its first coordinator was frozen. Go, Java and Rust did the same.

**Cause.** Each start of the feed began at the same coordinator, gave it 3 s, and then found its timeout spent.

**Fix.** Go, TypeScript and Java draw one of the coordinators that their calls trust. Rust asks a further one every 0.75 s until a stream opens. No feed ends on its first failure.
Python asked the coordinator to wait 0.5 s even with a shorter timeout, and now asks for at most half of that.

**Cost.** While the feed itself stands still, a client with a short timeout says so after 6 s, and not 3.

**Tests.** `test_a_feed_with_a_short_timeout_passes_a_silent_coordinator`, in all five languages. The script is [`feed-never-passes-the-first-coordinator.py`](../../testing/defects/feed-never-passes-the-first-coordinator.py).
