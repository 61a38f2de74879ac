# The jam's test set no jam

`floods::a_backlog_of_debits_does_not_starve_their_credits` passed with the planted bug `partitions-only-take-turns`, which undoes [the fix](../a-backlog-starves-the-payees.md).

Its machines are now 64 times slower than real ones, not 128. A debit fits in one slice, and the queues have their real limits. It still allows no abort, and demands twice the sales.
With the planted bug, 2,548 are sold and 1,452 aborted. Without it, 3,175 are sold and none aborted.

That was the only one of twelve settings in which the planted bug jammed the shards, so a change of costs could lose the scene again. `cargo xtask plant` would show that.
The real code aborted nothing in any of the twelve.

**Review.** An independent check read it, and did not run it. It is stricter about the jam, which the old one missed.
It is looser about a shard's costs. The old one sold a tenth more than it demanded, and once failed when the cache of counters added work. This one sells 59% more.
