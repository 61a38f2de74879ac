# A power cut that cost one disk needed an operator

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** Every member of a decision group lost power, and one came back empty. All answered, and two of three had every commit, yet the group gave no outcome. Five waited so with two empty disks.

**Cause.** A rebooted replica wanted answers from a majority of disks that were not empty, and did not count its own.

**Fix.** A coordinator's replica counts its own, unless that is unused or known to have lost data. It still needs every answer, and only a minority known to be bad. [The model](../../testing/models/old-disks.txt) holds with that, and elects nobody without it.
A shard's replica does not, since [a founder](../refounding.md) has better evidence. Beside decision groups of three or five, a shard can therefore [still wait](rebooted-replica-waits.md).

**Cost.** Slack that was [kept on purpose](../one-lost-and-one-rebooted.md): with one disk of three empty and a second an old copy, the group now goes on from the third. That is a bad majority, which only its roll call can then expose.

**Tests.** `open::waits::a_group_gives_outcomes_after_a_power_cut_that_costs_it_one_disk`, and `a_patient_asker_waits_exactly_while_a_commit_could_be_missed` for every size.
