# Seals took a recovery on slow disks past five seconds

**Found by** an independent check of [sealed frames](../sealed-frames.md), which brought it. Nothing was lost.

**Seen.** Seconds until the next sale, with groups of five. On quick disks both take 0.3 s at most.

| fault | each sync | 76122f10 | with seals | fixed |
|---|--:|--:|--:|--:|
| Every machine returns from a power cut | 180 ms | 2.9, 3.2 | 5.3, 7.5, 5.4 | 3.8, 4.0, 4.0 |
| The decision leader falls silent before `upgrade finish` | 500 ms | 3.7, 3.3 | 6.4, 4.9, 4.3 | 3.3, 3.3, 3.3 |

**Cause.** Each promise takes two syncs. A time line from the simulator showed that most of the waits were for no promise.

1. A replica answered no rejoiner while it was sealing anybody's generation. So five replicas took theirs nearly one after another, in 2 to 3 s.
2. Pre-votes waited for whatever was being sealed. Their grants came so late that they deposed the leader that had been elected meanwhile.
3. A candidate asked for votes only after its two syncs. The voters spent that time on syncs of courtesy, and then on their own two.
4. The election then took so long that the catalog closed the group, and had to log its reopening.

**Fix.** Every promise is sealed as before, and no message has changed.

1. With syncs of over 10 ms, a suspect answers once the asker's generation is sealed, and asks once its own is.
2. With syncs of 100 ms or more, pre-votes leave at once. On any disk, a replica grants none while its vote is being sealed.
3. With those syncs, requests for votes leave at once too. The candidate notes the answers, and counts them when its own vote is sealed. A voter gives the others two more of its syncs, up to a second, before its timer runs.
4. A group in which a majority has begun an election is closed after three seconds of silence, not one.

**Why an early request is safe.** A candidate that crashes before its seal has led nothing. The votes for it were addressed to its past life, and if it stands again in that term the voters compare its log again.
To one that does not crash, it is as if the votes had been slow to arrive.

**Cost.** If a candidate on a slow disk stalls or dies, the next election comes up to a second later. A group that loses its majority to a cut in the middle of an election is closed two seconds later.

**What failed.** With only the first three, and no wait for the other voters, the quickest voter stood again just before the slowest had voted, and a failover took up to 13 s in the simulator.
To write frames twice on quicker disks was not tried, since one sync that lies would then lose both.

**The limit.** After a power cut a sale still waits for about twenty syncs in a row, so the five seconds end near syncs of 240 ms (calculated). That is now part of [very-slow-syncs-elect-nobody](very-slow-syncs-elect-nobody.md).

**Tests.** The simulator's `slow_syncs`, and [the script](../../testing/defects/seals-slow-a-recovery.py). The planted bug is `leads-before-its-vote-is-sealed`.

**With [tallies](../tallies.md),** 2 of the 18 recoveries with syncs of 150 ms took 5.0 and 5.5 s. Another member had rejoined sooner than the preferred leader and stood first, which cost a second election or a hand-back. That one's head start now grows by two writes.
A third then took 5.2 s, because a shard's fence was dropped during the roll call, and its repeat missed the first entry. After a reboot, fences now wait for the roll call.

A draft kept them in every roll call, which shifted each script's schedule from its start. Two tests that have no reboot then failed, and **neither was traced**: in `floods::overloaded_groups_of_twelve_hold_no_key_for_long` a key was held for 2.8 s,
and in `open::full_disks::a_shard_that_fills_a_second_time_takes_deletes_again` no delete was taken the second time. So both probably fail on some other seeds.
