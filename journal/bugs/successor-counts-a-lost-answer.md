# A rebuilt machine joined although too few still knew of it

**Fixed.** **Found** by argument, while proving [the rule that a majority must admit a replica](two-majorities.md), and then by the model and the simulator. It was not staged on real processes.

**How it showed.** In a group of five, A is rebuilt while the old A runs on behind a partition. The new A takes its generation, and only B hears of it before the link to the others fails.
B loses its disk, and rejoins on the answers of members that have yet to hear. The new A then reaches C and D, counts B's answer too, and joins. The old A, B and E are a majority that knows nothing of it, with two bad disks of five.

**Cause.** The last round counted a member that had answered any earlier round in the same life. But the first round comes before the generation. So the answers that made it known could be from different times, and the first be forgotten before the last was given.

**Fix.** In a group of five or more, an earlier round counts only if it came after the generation. All who count have then had it at one instant, and whoever forgets it later must ask one of them. A tenure was safe already, since the first question carries it.

**Cost.** Rejoining such a group takes three round trips, where it took two. The third waits for no sync of its own.

**Options that lost.**

- An answer could lapse on news that somebody has rejoined, as a vote does. After a power cut everybody rejoins, so every round would begin again many times.
- The first build had the third round in groups of three too. There the history takes two bad disks of three, which nothing survives. And the extra round trip in forming a cluster changed the dice of every script, of which eight then failed.
  They were not examined, beyond seeing that all have groups of three. Two gave wrong answers in scenes with a bad majority, so they seem to pass by their timing:
  `tallies::a_group_that_is_resumed_from_snapshots_halts_for_a_higher_tally` and `old_catalog::and_so_it_does_on_the_coordinators_word_while_every_store_is_down`.

**Why the model missed it.** When the two machines of a seat changed places, it dropped the open round.

**Tests.** `two_holders::a_successor_waits_until_a_majority_has_had_its_generation_at_once`, the planted mistake `answer-from-before-the-generation-counts`, and "the first round counts" in [the model](../../testing/models/old-disks.txt).
