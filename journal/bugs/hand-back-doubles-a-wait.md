# A hand-back doubled an odd group's wait for dead stores

**Fixed.** **Found** on real processes, by killing and restarting a decision leader of three while every store was down.

**How it showed.** No id could be resolved for 4.1 s. With c05bddb9 there are two pauses of 1.1 s. A leader that falls silent adds half a second, which leaves little of the five.

**Cause.** The stand-in [waits a second for the shards](unseen-snapshot.md#a-successor-waits-for-the-tallies), and another for a tally. The preferred leader's probation also takes two seconds, so the group went back just before its first answer, and both waits began again.

**Fix.** Probation does not run while a roll call uses up its second. There are now two pauses of 2.1 s, with 0.8 s of service between them.

The other way was to count the roll call's second towards the tally's. Outcomes would then go without a tally sooner when stores start late, so that was not built.

**Cost.** While a shard is down, a group goes back to its preferred leader 0.8 s later.

**Test.** `tallies::a_stand_in_gives_an_outcome_before_it_hands_back_though_every_store_is_dead` failed without the fix. No outcome is [told with every store dead](../tallies.md#no-outcome-while-every-store-is-away) any more, so it has become `a_stand_in_gives_an_outcome_before_it_hands_back_though_no_store_can_log`.
