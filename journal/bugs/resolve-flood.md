# A flood of `resolve` calls starved other callers

**How it showed.** While `resolve` calls arrived faster than a leader could log them, another client got no outcome for 9 s or more.

**Cause.** A gateway's places, and then the leader's, went to whoever came first, and one stream could have 131,072 calls unanswered. So the flood held them all.
And of the calls that a gateway held, the newest always went first, so one that missed its moment was never sent.

**Fix.** A crowded node [holds each stream to its window](retries-outlast-the-surge.md), with a count of its own for questions about ids. The floods together then have only what the
leader answers in a quarter of a second, and other callers find room. A call that times out goes on counting for half a second, since the leader may still have it.
For each decision group, a stream may also have no more than its window unanswered, however long they have waited.
Resolves that have waited in a gateway for half a second have every second place, oldest first.

Commits have a reserve too. Cancellations leave them a 32nd of the leader's room. And [their share of its time](commits-delay-outcomes.md) is now a bound on the decision group's own admission window, in which
those that wait for a key or for an absent shard take no place.

**Tests.** `tests::crowds::a_flood_of_resolves_delays_nobody_elses_outcome_however_patient_it_is` and its neighbour in `crates/api`, `an_overdue_resolve_goes_though_newer_ones_keep_coming_faster_than_there_is_room`, and the
simulator's `overload::commits_keep_some_room_beside_a_flood_of_resolves_and_commits_that_are_stuck`.

**Cost.** On a crowded node, a stream's resolves beyond its window are turned away, and must be sent again. While some are overdue, new ones have three places in eight, not seven.
Shares are by stream, so a client that opened many thousands of streams [could still fill a gateway](many-streams-fill-a-gateway.md).

**Attempts that failed.** Giving every second place to the oldest, however young, spent a slow leader's time on callers who were about to give up:
`rush` seed 5000000902505 missed the five seconds by 300 ms. The order of release alone was not enough: an independent check flooded twelve coordinators with two million patient calls a second, and outcomes still took 9.0 s.

**Measured.** On a very busy machine, the script's slowest outcome took 3.2 s. With timeouts of 30 s in its flood it took 16.3 s before the bound for each group. After it, one run took 9.5 s, with leaders
deposed for want of a core, and one at a raised priority 4.6 s. So the margin is thin: a leader that is behind answers in large batches, which widens the windows.

**Checked.** An independent check repeated its flood of twelve coordinators, before the bound for each group, and the slowest outcome took 1.6 s. After that bound, `resolve` took 2.0 s at most,
but [one client that only resent its commit](resend-waits-out-a-flood.md) waited for 6.4 s.
