# A transaction that needed two busy keys starved

**How it showed.** A transaction on two counters of one shard got `busy` ten times out of ten while both were being sold from. One on either alone committed at once.

**Cause.** A branch waited in one queue at a time. It gave up its place for one key to wait for the other, and newcomers took the first again.

**Fix.** A branch that must wait again for a key which it has already seen come free keeps its other places. So the keys come free one after another, and stay so. A place holds up only
younger branches, and a waiter holds no key in that shard, so this closes no cycle. A branch that waits to confirm reads is treated alike.

**Test.** `starvation::a_transaction_gets_two_keys_that_are_never_free_at_once`. Other stories there show that a key in doubt holds up no other.

**Cost.** The first key stands idle while such a branch waits for the second, for about one commit. If the second falls into doubt just then, it is up to two seconds, once. Each place that is kept counts as a waiter.

**An attempt that failed.** At first a branch kept its places after any two moves. But those who wait for a key in doubt wake each other, and so keep moving. They then stopped a busy key for as long as the doubt lasted.

**Checked.** An independent check found that, and it is fixed and has a test. Before, it had run 25,000 transactions over two to five keys of one shard, of every kind of access: none got `busy`, and it found no cycle of waits.
