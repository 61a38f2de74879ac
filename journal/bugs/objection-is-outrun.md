# A leader that had heard of its loss told an outcome on another shard's word

**Fixed.** **Found** in the simulator, once [a test that could not fail](../corrected-checks/a-resumed-group-that-never-met.md) was replaced. No real process was resumed.

**How it showed.** A decision group was resumed from snapshots, and cancelled a sale that it had forgotten. The first shard that it asked for a [tally](../tallies.md) named a higher one.
After 20 ms the leader asked another, which had neither, and told the client "aborted".

**Cause.** Only an answer to a roll call can halt a group, since any other may be stale. The leader asked that shard again, up to 50 ms later, and served meanwhile. The model halts in one step, and so has no such gap.

**Fix.** The leader serves nobody until that shard has answered, for up to a second. To halt at once was the other way, but a message from before a vouch could then halt a sound group.

**Cost.** None for a sound leader, which lacks no tally. A deposed one stops a little sooner.

**A wrong guess.** The denial was first put down to [a count that is made up again](unnoticed-old-majority.md#what-remains). That is real too, but the denial stayed when more outcomes were lost.

**Test.** `tallies::a_group_that_is_resumed_from_snapshots_halts_for_a_higher_tally` failed without the fix.
