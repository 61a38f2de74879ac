# One order, without clocks

**Problem.** Commits are decided in several logs and applied in many. Readers need one order that
respects real time, and clocks may be an hour wrong.

**Options** (argued, not measured).

- *Clocks with a bound on their error:* wrong when the bound is.
- *The decision log's index:* right with one group, but then one leader does work for every transaction.
- *A counter in a replicated group:* chosen. A timestamp is the catalog's term and a counter. It costs
  no log write, and one round trip serves a whole batch. The price is that nothing commits while the
  catalog elects a leader.

**When to ask for it.** The first plan fetched the timestamp once every branch was claimed, while the
stores synced. We fetch it after the last vote. That adds a round trip, measured at a median of 0.2 ms
on a quiet machine, 1.5 to 2 ms at peak on one machine, and 5 to 8 ms on virtual machines with a slow
network. In return:

- only the first branch reports its claim, so three of a checkout's four shards write to the
  coordinator once a batch instead of once a message;
- a read waits only for intents that have *voted*, never for claims, and not even for those if they
  voted after a later timestamp had been seen.

On a network where round trips dominate, the first plan may well be better. It was not built.

**Counters.** Additions reach a shard out of timestamp order. Keeping rows in timestamp order and
folding old ones has a trap: a late addition lands under a folded total and is lost. So rows stay in
order of arrival, and each has the running total, its own share and the highest timestamp so far.

**Finishes are not acknowledged.** A commit record must outlive every shard's need for it. The usual
way is an acknowledgment from each shard and a "forget" record for each transaction. But outcomes are
kept for a day anyway, so the outcome *is* the commit record, and one survey of the shards a minute
says which may go. That removes four messages and a log record from every checkout.
