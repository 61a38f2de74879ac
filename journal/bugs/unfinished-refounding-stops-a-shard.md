# A further fault during a refounding stopped the shard

**Fixed.** Two seeds showed it, for two reasons. No answer was wrong.

## A guest's log hung

**How it showed.** In 5000002000202 of `slog`, a founder led with a guest that had lost its disk, and whose log then hung for good. The third replica came back empty. The shard served only once the hang ended.

**Cause.** The guest still answered heartbeats, so the founder stayed leader though its first entry was never replicated. Until a guest has that entry its answers are not verified, so the third replica could not rejoin. And nobody founds while there is a leader.

**Fix.** A founder steps down if its guests have logged nothing more for a second, its entry is not replicated, and a suspect whose disk has not stalled is reporting. It then founds again at once, and prefers that one.
The second doubles each time, so that slow disks do not take turns for ever. A leader may step down at any moment, so no rule of the model has changed.

To invite the third replica into the same era would be quicker, but [the model has ruled out late guests](../refounding.md#what-the-model-found).

## A leader was too brief to be known

**How it showed.** In 861994503832 of `cold`, the shard was left with two rebooted disks and one lost, and waited for an operator. We first blamed the guest that stayed `CatchingUp`, and wrote that no decision group refused the shard. One did.

**Cause.** A group of three [speaks for a founder](laggard-speaks-for-restored-groups.md) only if no majority of it has restarted since the shard had a leader. One coordinator had restarted before the last founder, and a second after it.
But the group asked for a leader only every 75 ms, and that founder served for 17 ms between two questions. So the two restarts added up.

**Fix.** A member that has such a question open also puts it to any leader whose takeover it hears of. A leader that dies within that round trip to its follower can still be missed, and so can a brief first leader of a new shard.

The first version asked those too. That one message at every cluster's start shifted the dice of every script, and eleven then failed, so it was left out. Two of those were real:
[a race in splits](power-cut-stalls-a-split.md), and [a loss that a returning replica does not expose](unnoticed-old-majority.md#a-replica-that-does-not-know-what-it-has).
Three were expected failures that failed in another way or not at all. The other six were not traced to their cause, and pass again, so they depend on their dice.

## Tests

Each seed failed with both fixes switched off, and passed with only its own. They are in `regressions.txt`.
The scripts are `refounding::so_does_one_whose_guest_stalls_once_it_leads` and `refounding::nor_does_one_before_a_brief_leader`, and the planted mistakes `founder-waits-for-a-hung-guest` and `brief-leader-is-not-asked`.
