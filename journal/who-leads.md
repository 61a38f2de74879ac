# Who leads

**Problem.** With the catalog's leader cut off at peak, a sixth of the buyers waited for up to 5.3 s, though
the catalog had a new leader in 0.6 s. It happened in one cut of 25.

**How we knew.** We could not make it happen again, so this is inferred from that run's report. Reads were stuck as often as
commits, and nothing was shed, so the requests were reaching no leader. And the first decision group's leader used a
third less CPU than the others, about what its API costs. So clients were sending through another node: the one
that had led that group for a few seconds during an earlier fault, and that was now cut off.

A leader announced itself once. A coordinator that missed that, and had no requests to forward, never asked. And
clients believe the majority of the coordinators.

**Decision.** A decision leader announces itself twice a second. Sending terms to the clients would have worked too,
but changes the public API. A script loses the first announcement.

**Wrong guesses.** We looked first at the stamper, then at connections left half open, and then at a follower
that was catching up.

**Found on the way.** The same replica won nine elections of nine. A follower drew its patience only when it stood, so a long draw
was kept for ever. With a new draw for each silence, the longest wait after a cut went from 0.95 to 1.2 s to
0.74 to 0.94 s (nine cuts and six).

**Left.** The same can happen for a shard, where it mends itself: a coordinator that sends to a former leader
asks again after 400 ms.
