# A follower that restarted every few round trips stopped its group

**How it showed.** In the `chronic` story, seeds 91 and 133 among others. A follower rebooted every 20 ms, and its group replicated next to nothing.
With 20 ms between machines, once in 80 ms was enough to sell none of 240.

**Cause.** Each new life is [news](../groups-of-five.md), at which the leader forgets the acknowledgments that are on their way. It takes two round trips to have them again.

**Fix.** After a few lives on end that were shorter than half a second, a member is ignored until one has lasted that long. To ignore a member is always safe.
A life's age is the tick count on its envelopes, so late messages of a long life, or two machines for one member, do not count as brief lives.

**A wrong guess.** The first draft only withheld the answers that a rejoining replica asks for. The script still sold nothing, because a new life's own first message is news too.

**Test.** `lasting::a_follower_that_reboots_every_few_round_trips_holds_up_no_commit`.
