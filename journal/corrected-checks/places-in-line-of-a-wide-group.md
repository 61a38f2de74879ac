# Places in line of a wide group

**What changed.** The unit test `followers_that_lose_their_leader_stand_one_after_another_and_then_again` now calls `stop_hurrying` before it counts the ticks.

**Why.** It stated the old schedule, which [now holds](../quick-failover.md#wide-groups) for the later followers only once they have heard a candidate.

**Is it as strict?** It demands the same numbers for that case, and a new test demands the exact schedule of all eleven followers for the other.
The script that failed, `a_failover_stays_short_with_five_of_twelve_dead_and_with_dead_shards`, has its limit, seed and faults as before.

**A script that depended on the winner.** `pieces::members_that_have_passed_a_parcel_bare_prove_its_release` restarts a member just before an election. That renews the
followers' links, so the first pre-votes are lost, and whoever next stands wins. It happened to be the last holder of the parcel, on its second try. With the new schedule
the sixth in line stood before that, and the proof that the script demands was not reached. The script now holds back the others' pre-votes, so the holder wins as before.
Its faults, limits and demands are the same.

**Review,** by reading, by somebody who did not write it. As strict. The failover script's seed was 0 before too, and eight more are added.
The parcel script still fails unless its proof is reached. The limit of 500 ms is met by only 2 ms in the author's 60 seeds, so a later change may well break it again.
