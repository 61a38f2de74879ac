# A restored shard took over by its forgotten self's fence

**How it showed.** In the simulator, in a search for siblings of [a stale answer](stale-answer-ends-roll-call.md). A whole shard is restored from a backup, and elects a leader in a term that it has had before.
One coordinator has applied that term's fence, but not the sale that followed. It answered first, so the leader found no gap, did not halt, and showed the sold seat as free.

**Cause.** Any replica that has applied a fence may answer it, since the feed cannot grow until the new leader votes. That is false if another leader has had the same term.

**Fix.** A takeover has a nonce, which the decision group keeps with the fence. A leader that brings the same term and another nonce is told to move on to a later term, and so logs a fence of its own.
A page bears the nonce too, so one that was meant for the forgotten leader is ignored.

**Test.** `losses::a_shard_on_old_disks_that_has_a_term_again_takes_no_lagging_replicas_word`.

**Cost.** About 18 more bytes in a fence, a page, and each feed in a checkpoint. Such a shard has one more election before it halts.

**Checked.** An independent check read it, and found nothing.
