# Leaving by way of a hollow follower

**Problem.** In `storm` seed 735000101882 a decision leader was cut off from a shard and from one follower. The other follower was
[hollow](../crates/replica/src/replica/hollow.rs): it logged, but was still copying a table. The two followers were a healthy majority, and nothing committed.

- The follower with a table could not be elected. Its log was behind, and the hollow one still heard from the leader.
- The hollow one outdid the leader round after round, but only a follower with a table could be an heir.

So the group waited for the copy. That seed was 12 s late at first, and 1.1 s late once other changes had made copies quicker. A larger table would have
made it as late as one likes, so to copy faster was no cure, and was not tried again.

**Decision.** A hollow replica that wins an election already brings the others up to date and hands over. Now it can also be given the group for that purpose.

- It is an heir only if it reaches more than the leader, and no other follower is fit.
- It must reach a majority without the leader. Only a minority can be hollow, so one of those has a table. Otherwise it could only hand the group back,
  and the elections would hold up whatever the leader still does.
- A hollow leader passes over its predecessor until its second round begins, because the predecessor has the whole log and would always be ready first.

In that seed the follower with a table now serves 1.2 s after the healing, to within the 400 ms between two lines of the trace. Two scripts in
`scripted/hollow.rs` hold back the copy for ever, and each fails if its rule is taken out.

**What it costs.** If a hollow replica is elected while its predecessor is the only other one up, the group waits up to 400 ms longer (two rounds; not measured).

**Not covered.** A leader that is merely slow, and also cut off from every follower with a table, stayed until [a later fix](bugs/sick-leader-stays.md). A hollow follower has no work, so it
would look quicker whenever a burst left the other follower behind. None of this has been run on real processes.
