# Timers for a dead shard held up all others

**Found by** an independent check of the commit path.

**How it showed.** Behind 20,000 due timers that needed a dead shard, one that did not lapsed 38 s late.

**Cause.** First offers go in order of deadline through one window of 1,024, and one that cannot fire keeps its place for 2 s.

**Fix.** The shard notes which shards an offer needed when it timed out. Timers that need the same ones may fill only half of that window, and otherwise join the repeats.

**Cost.** Others still wait for the first timeout, 2 s. The leader keeps each outstanding offer's bytes, at most 6 MiB.

**Test.** `timers::thousands_of_timers_for_a_dead_shard_delay_another_by_one_timeout`.

**Dropped.** Having the coordinator report a refusal, which needs a message, and does nothing for tries that wait for their timeout.
