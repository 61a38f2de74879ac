# A burst can take over five seconds to clear

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** [The search for collapses](../../docs/testing.md#collapses-cargo-xtask-search) offers a small cluster two to four times what it can carry, for a few seconds, and demands a p99 of 250 ms from five seconds afterwards.
Before the fixes, 31 of 128 seeds failed. After them, on a crowded machine, [10 of 16 did](../runs/fault-tests.md#bursts-and-surges-after-the-fixes-for-overload). On the final nodes, three of the first four did.

**Cause.** It has not been found for these seeds. The buyers of the burst go on trying after it, and they share six cores with the cluster.

**Tried.** The fixes for [surges](retries-outlast-the-surge.md) and for [overload that was noticed late](overload-is-noticed-late.md). Side by side on eight seeds, they showed neither a gain nor a loss here.

**Expected to fail:** `test_search`, in `tests/test_known_issues.py`. It runs the first four seeds, and may pass by luck. A failed audit fails CI.
