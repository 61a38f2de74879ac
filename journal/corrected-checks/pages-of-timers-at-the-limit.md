# Pages of timers at the limit

With [the bound on scans of timers](../bugs/timer-scan-cuts-off-its-shard.md), the history's checker excuses `too_large` for a transaction that read a page of timers which ended at the limit on an answer. `docs/api.md` says so too.

An independent review, by reading, found that justified and narrow. Pages are still compared exactly. No probe shows that any run reaches the case.

It also found that the older scripts of `stale_pages` had been moved to another gateway, for no recorded reason. They are back on the first.
