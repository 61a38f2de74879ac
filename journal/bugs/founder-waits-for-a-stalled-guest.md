# A founder waited for a guest whose disk had stalled

**Fixed.** Seed 2000833 of the story `slog` missed the five seconds by 0.2 s. No answer was wrong.

**Where the time went.** The shard's replicas are nodes 3, 4 and 5. Node 4 has lost its data, and 5 is away, so 3 sets out to refound the shard with 4 as its guest.

| seconds | what happens |
|---|---|
| 5.14 | Node 5 is back, one entry behind 3. Node 4's disk stalls for good. The five seconds begin. |
| 5.24 | Node 3 invites 4, which cannot sync its acceptance. The era rules out an election between 3 and 5. |
| 5.65 | Node 4 reports that it is stalled. Node 3 goes on waiting. |
| 7.13 | Node 3's two seconds as founder are over. Node 5 waits one more, since 3 has the better log. |
| 8.19 | Node 5 fences an era. It invites 4 too, since 3 cannot follow a shorter log. |
| 10.26 | Those two seconds are over. Node 3 fences a third era, invites 5, and leads 35 ms later. |

**Cause.** Stalled disks counted when guests were chosen, and never afterwards. We first suspected the recent changes to scheduling, admission and links. The wait is in none of them.

**Fix.** A founder begins again when a guest reports a stalled disk and a majority that can follow it does not. A bid could already end at any moment, so no rule of safety changes. Nor does anything that is stored or sent.

| option | result |
|---|---|
| Begin again at every such stall | With two followers whose syncs take 700 ms, the shard had no leader after 10 s. A slow disk looks stalled only once it has been invited. |
| The same, once for each member until there is a leader | Chosen. Two slow followers can cost a founder two more eras. |
| Invite no stalled replica | A shard whose only other replica is slow might never be refounded, and the first three seconds would stay. Not built. |

**Measured** with one build and a temporary switch, from the healing of a majority until the check of the five seconds ends. The failing seed has the same fingerprint at the healing either way.

| `--first 2000000 --seeds 1000 --story slog` | before | after |
|---|---|---|
| Seed 2000833 | 5.2 s | 0.7 s |
| Median, 90th and 99th percentile of 716 recoveries | 0.8, 3.7, 6.4 s | 0.8, 3.7, 6.4 s |

The other 715 are equal to the millisecond. Their times include [what the check excuses](../../testing/sim/src/recovery/README.md). Of 5,396 routine runs, 963 refound a shard, and only this one passes over a guest.

**What is left,** from reading the code. A founder whose log is behind the healthy peer's cannot invite it, so that peer still waits out the founder's two seconds. A guest that stalls a second time before there is a leader is waited for as before.

**Tests.** The seed, and two scripts in `refounding`. `a_founder_whose_guest_stalls_invites_another` fails without the fix, and `guests_with_slow_disks_do_not_take_turns_for_ever` fails with the first option.
