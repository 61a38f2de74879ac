# Two machines that ran one node kept displacing each other

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** A node was replaced at a new address, and the old machine started again. Each logged `another machine or disk has taken this replica's place`, caught up, and took the place back, up to several times a second. The group sold meanwhile, with that replica often missing.

**Cause.** A machine that hears of [a later generation](replaced-machine-returns.md) rejoins as after any loss of data, and so takes the next one.

**Fix.** A node that is displaced twice within a minute says why, and exits with 3, which the unit does not restart. Once proves nothing, since its successor may have gone.
The first to be displaced is the first to go. That is the old machine, unless it has rebooted. Either is safe, since the other catches up.
To have only the replica stand back would not do: the two processes also take each other's connections.

**Cost.** An operator who then switches off the one that stayed must start the other, or wait for healing.

**Test.** `test_one_of_two_machines_that_run_the_same_node_gives_way_for_good`.

## Two suspects

**How it showed.** The script of [two majorities](two-majorities.md) ends with both machines in reach. On twelve hosts, with the third round of answers, sales then took 8 to over 13 s to resume in 6 runs of 14, on a crowded machine.

**Cause.** Only a replica that was taking part counted as displaced. Each machine took the other's connections, and the next generation, before that one had rejoined. Every such change renews all links of a large group, so its leaders kept resigning.

**Fix.** A suspect counts as displaced too, once it has taken a generation. Its first round has heard of every generation that was ever in use, so a later one is all but always a living machine's.

**Test.** `two_holders::of_two_machines_that_outbid_each_other_the_old_one_gives_way_though_neither_rejoins`, and the planted `suspects-outbid-each-other`.
