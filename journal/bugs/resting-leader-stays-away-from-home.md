# A leader that was deposed by a pause or a flapping link is slow to come home

**What you would see.** The home region pauses for a moment, or its links flap. Once all is well, a group is still led from elsewhere for 30 s, or for up to eight minutes after relapses. Sales go on, a little slower.

**What to do.** Wait, or change the homes with `ledgerline home`, which ends every rest.

**Open.** Seeds 368909809138 and 368909809161 of `regions` showed it, as 2 of 222 fresh runs just before `f30a0dec`. The story demands the preferred leader within ten seconds.
In both traces that node reports that it is resting, from the moment it lost the lead until the check fails. It is not [the catalog's rule about repairs](catalog-stays-away-while-healing.md): the first seed has none due.

**Cause.** A deliberate rule. A leader that was unwell as it stepped down rests, since behind a narrow link it would look well as a follower and fail again: `Policy::step_down`. By reading, a brief pause or a cut passes for such an illness.

**Towards a fix.** Rest only after several poor rounds, or have the story allow for a rest. Neither was tried.

**Expected to fail:** `regions::the_leaders_come_home_after_two_pauses`. In a sweep of that script, two pauses in a row showed it in 5 scenes of 12, and neither a single pause nor two cuts ever did.
