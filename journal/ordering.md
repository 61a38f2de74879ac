# One order, without clocks

**Problem.** Commits are decided in several logs and applied in many. Readers need one order that
respects real time, and clocks may be an hour wrong.

**Options** (argued, not measured).

- *Clocks with a bound on their error:* wrong when the bound is.
- *The decision log's index:* right with one group, but then one leader does work for every transaction.
- *A counter in a replicated group:* chosen. A timestamp is the catalog's term and a counter. It costs
  no log write, and one round trip serves a whole batch. The price is that nothing commits while the
  catalog elects a leader.

**When to ask for it.** After the last vote. That is a round trip of its own, measured at a median of
0.2 ms on a quiet machine, 1.5 to 2 ms at peak on one machine, and 5 to 8 ms on virtual machines with a
slow network. It cannot overlap the votes, because two things rest on a commit's keys having been held
when its timestamp was issued:

- a read waits only for the intents that it finds, and not even for those if they were voted for after
  a later timestamp had been seen;
- a shard's new leader can put the commits of several feeds in a valid order by their timestamps alone.

**Counters.** Additions reach a shard out of timestamp order. Keeping rows in timestamp order and
folding old ones has a trap: a late addition lands under a folded total and is lost. So rows stay in
order of arrival, and each has the running total, its own share and the highest timestamp so far.

**Finishes are not acknowledged.** A commit record must outlive every shard's need for it. The usual
way is an acknowledgment from each shard and a "forget" record for each transaction. Instead a decision
group numbers its commits for each shard, and the shard takes them in that order, so one number in
answer to an occasional survey says which may go. That removes four messages and a log record from every
checkout. The price is that a commit whose finish was lost holds up the later ones of its feed, until
the shard has asked.
