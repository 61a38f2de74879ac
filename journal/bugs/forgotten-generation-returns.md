# A replica took its own forgotten generation for a rival's

**Fixed.** Seed 648428401051 of the story `storm` showed it. It was a false alarm, which cost a vote.

**What happened.** The shard's replicas are nodes 3, 4 and 5.

1. While 3 is cut off, 4 reboots twice, and the shard is refounded twice. Node 4 takes generations 2 and 3, of which only 5 hears.
2. Node 5 goes down, and 4 is given other files. The shard is refounded by 3 and 4, who know only of generation 1. So 4 takes generation 2 again.
3. Node 5 returns with generation 3. Node 4 concludes that another disk has taken its place, and stops voting until both peers have answered it.

**Cause.** "One more than the last that I know of" is a new number only if enough members were asked. An invitation spares the guest those questions.

**Fix.** A guest of the Nth era takes at least generation 10,000 N. Only one life of a seat is invited to an era, and it began after every life that the seat has forgotten.
The number is the same field as before, and older builds compare it rightly, so no format has changed.

| not chosen | why |
|---|---|
| Ordering generations by the clock | A clock that has jumped would decide which twin is shut out. |
| The era as a field of its own | It gives the same order, and needs a new cluster version. |
| Ignoring generations from a replica of a past era | A real twin is known only to such a replica. |

**Tests.** The model's `GenerationIgnoresItsEra`, the script `refounding::a_guest_is_not_shut_out_by_a_generation_that_it_has_forgotten`, and the planted bug `generation-ignores-its-era`.
The seed still has its three refoundings, now with generations 10,000, 20,000 and 30,000.
