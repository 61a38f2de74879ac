# A burst can take over five seconds to clear

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** [The search for collapses](../../docs/testing.md#collapses-cargo-xtask-search) offers a small cluster two to four times what it can carry, for a few seconds, and demands a p99 of 250 ms from five seconds afterwards.
Before the fixes, 31 of 128 seeds failed. After them, on a crowded machine, [10 of 16 did](../runs/fault-tests.md#bursts-and-surges-after-the-fixes-for-overload). On the final nodes, three of the first four did.

**Causes.** [Three were in the Rust client's backlog](../clearing-a-crowd.md), and are fixed. Of the first four seeds, that leaves seed 4. While its crowd lasts, branches wait 0.8 s at the median, and up to their limit of 2 s,
for a key in `payments`. We take that to be the busiest payer, whose balance interactive buyers read. A call that waits for a key is added to its client's window, and leaves it after 500 ms, so nothing slows
the crowd that feeds that queue, and newcomers who need the key wait in it. Seed 6 also takes 6 to 7 s, and was not traced. To slow the whole crowd for one key would lose sales. It needs the shard to tell old calls from new.

**Tried.** The fixes for [surges](retries-outlast-the-surge.md) and for [overload that was noticed late](overload-is-noticed-late.md). Side by side on eight seeds, they showed neither a gain nor a loss here.

**Expected to fail:** `test_search`, in `tests/test_known_issues.py`. It runs the first four seeds, and may pass by luck. A failed audit fails CI.
