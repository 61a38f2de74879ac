# A takeover after the deadline

Seed 403066596728 failed on `d891d09`, one in 100,000. The catalog had one lost disk and two reboots, so it waited for an
operator, which the check excuses. Two seconds *after* the deadline, while the check was still asking about leftovers, a shard's
leader found damage and stopped. Its successor awaited only the catalog, as [documented](../../docs/guarantees.md#what-failures-cost). The
check excused such a shard only if it was already waiting at the deadline.

An independent review agreed from the trace that the test was wrong, and found the correction too wide: it would also have
excused a shard that awaited a group which had since recovered. It now needs a group that still waits for an operator, as the review
proposed. The shard has its five seconds once the operator has acted. No script reaches this excuse, and the seed will drift.

The same reviews found that a node paused by starvation could miss an order to drain, and was not seen to lead when faults were
aimed. It is now woken before each strike, and when the storm ends.
