# A transaction that needed two busy keys starved

**How it showed.** A transaction on two counters of one shard got `busy` ten times out of ten while both were being sold from. One on either alone committed at once.

**Cause.** A branch waited in one queue at a time. It gave up its place for one key to wait for the other, and newcomers took the first again.

**Fix.** After two such moves a branch keeps its places, so the keys come free one after another and stay so. A place holds up only younger branches, and a waiter holds no key in
that shard, so this closes no cycle. A branch that waits to confirm reads is treated alike from then on.

**Test.** `starvation::a_transaction_gets_two_keys_that_are_never_free_at_once`. The story after it shows that a branch which has moved only once holds up nobody.

**Cost.** The first key stands idle while such a branch waits for the second: for about one commit as a rule, and for up to two seconds if the second is in doubt. Each place that is kept counts as a waiter.

**Not chosen.** To keep every place from the start would let any buyer who waits for one seat in doubt stop a hot counter.

**Checked.** No independent check has tried to break it yet.
