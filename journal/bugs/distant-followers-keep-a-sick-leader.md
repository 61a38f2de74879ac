# Followers that were far apart kept a sick leader

**How it showed.** Followers with a round trip of 350 ms between them did not replace a leader that was seconds late. With 275 ms it was a matter of luck.

**Cause.** There were four, each hidden behind the last.

1. A follower stood against [a late leader](../a-late-leader.md) only if its own pre-votes were answered within 200 ms, however late that leader was.
2. The first election is given 250 to 500 ms, and a vote that came later was dropped.
3. A new leader must hear from a majority within 500 ms, which its first round trip could outlast.
4. Two candidates give way to each other only if their requests cross within 50 ms. Far apart they split the vote, six times running in one trace.

**Fix.** Each now goes by the round trip that the messages already measure.

1. A follower also stands if it is twice as quick as its leader. Members that are all equally far apart still hold no elections.
2. A distant voter's late vote reopens the election, as a slow disk's already did.
3. Distant members count as heard at a new leader's first check.
4. Any better candidate's request during the round trip counts as having crossed.

**Test.** `sick::a_sick_leader_is_replaced_though_its_followers_are_far_apart`, with round trips of up to 600 ms. Of 120 runs, 25 were late with the first change alone,
and 8 with the first three. With all four none of 360 was. `no_distance_between_the_members_brings_elections` guards the other side.

**Cost.** A new leader that is cut off at once may take 1 s to step down, not 0.5. Its followers do not wait for that. No format has changed.

An independent check broke the first version, which **sold a seat twice** in the simulator. A leader stepped down and stood again, and a distant member's late vote then reopened the election that
it had already won. It led one term twice, and had forgotten its votes in between. A term that has been won is now never reopened, and a node stops if it wins one twice:
`sick::a_late_vote_does_not_let_a_replica_lead_one_term_twice`.
