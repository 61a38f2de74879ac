# Outcomes that expire on time after an outage

**Problem.** The horizon, before which ids have expired, trusts no clock: it advances only by the time that a leader has counted. So every outage and every
election left it further behind for good, outcomes took ever more disk, and lowering `retention.outcomes_s` did nothing.

**Options** (the first three were argued, not built).

1. *Follow the leader's clock.* One clock that is a year ahead would expire every outcome, and reject every new id for a year.
2. *Advance at twice the speed while behind the clock.* A wrong clock would then do the same, slowly.
3. *Let followers count too.* That covers elections, but neither an outage of the whole group nor a shorter retention.
4. *Once in each period of the retention's length, move to the date at which that period began, as the ids that were decided in it tell it.*

**Chosen: 4.** Whatever expires then was decided before the period began, so it has been kept for its full time as counted by monotonic clocks. The leader's
clock can still only hold the horizon back.

**A mistake.** The first version moved to the date of the period's oldest id. After a quiet spell that id is recent, so a leader's clock that was ahead could expire ids early.
`6d97618` subtracts from each id's date the time that the period had already lasted.

**A second mistake.** An independent attack put the leader's clock and the period's only id a year ahead together. The horizon followed them, and locked the group out for a year.
For a while a period therefore made up at most half of the retention, which only slowed that down. Now [no single clock has a say](bugs/fast-clock-expires-outcomes.md), and a lag is made up at once again.

**A third mistake.** That was weaker than before where *most* clocks and all the ids were wrong across a restart, since no leader has then seen the jump. One period of it locked the group out, and after a quiet spell, a moment of it could.
Periods no longer have fixed ends. The horizon goes by the earliest estimate of the last 1.6 to 1.9 periods, and makes up no lag of over half a period unless the estimates go back so far. The state in a checkpoint has a new format.
The test is `a_period_in_which_the_clock_and_every_id_are_wrong_locks_nobody_out`. An independent check read this, and found nothing.

An election also lost the time since the last tick, up to an eighth of a short retention, and the estimates are too coarse to make that up. A new leader now counts from when it applied that tick.

**What is left.** Two periods of wrong clocks and ids after a restart are the same history as an outage, which has to be made up by then. An idle group makes up nothing, but stores nothing either.
