# A power cut that costs one disk needs an operator

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** Every member of a decision group loses power, and one comes back empty. All answer, and two of three have every commit, yet the group gives no outcome. The simulator [often needs a vouch](../operators-in-the-simulator.md) for this.

**Cause.** A rebooted replica cannot tell its disk from an old copy. With one disk known to be lost, one old disk more would make a bad majority.

**Towards a fix.** Not tried: once all have answered, go on from the furthest log. A second bad disk is beyond what a group of three promises to survive.

**Expected to fail:** `open::waits::a_group_gives_outcomes_after_a_power_cut_that_costs_it_one_disk`.
