# A group had two majorities, and a seat was sold twice

**Fixed.** **Found** by an independent check of recovery, on release 0.4 with default settings. Release 0.3 has it too.

**How it showed.** Three hosts of six were cut off, and kept running. One of them, X, was rebuilt on the other side, and sales resumed there. Then a machine of that side came up behind the cut, on an empty disk.
Eight confirmed seats were sold again, and `resolve` called their first sales aborted. The same happened with copies in place of the empty disks, and with one lost disk after a member had moved.

**Cause.** In a group of even size, a replica rejoined on verified answers from half of the members. Half meet every quorum, so they know every commit. But answers have a second job: they make the asker's generation or tenure known,
so that the machine before it is shut out. For that, two sets of answers must meet each other, in a member other than the one with two holders. Two halves need not. The new X told three, and the emptied replica asked the other two and the old X.

**Fix.** It takes verified answers from a majority, without the asker (`Quorums::admits_a_holder`). That was the rule for odd sizes, and for newcomers under a limit on old disks, so their special case is gone. No message or file changes.

Half still do where the asker makes up the majority, or nearly everybody is heard:

| case | why it is safe |
|---|---|
| A replica that has rejoined lowers its floor | It has forgotten nothing since, so with it the half is a majority, and one of those knows of any successor. |
| Half are sound, and all but one of the rest answer, though from lost disks | Nobody is left to make another side. Three of six can still be rebuilt without a `vouch`. |
| `--old-disks 1` or `0`: the asker's disk looks whole, and it makes the majority | The former holder is the one old disk, and a second majority needs another. |

**Members that joined on half.** Their generation is known to half, and every majority of answers meets that half. So an upgraded node needs nothing migrated. A node that still runs 0.4 can make the old mistake.
A former holder whose move only half had heard of counts as an old disk, until the others have heard.

**Cost.** With a bare majority up, a member that reboots or loses its disk now waits for one more: a zone of two is dead and a third machine of six reboots, or five of twelve are dead and a sixth reboots.
Two that reboot beside six sound ones of twelve wait too. It ends when another machine returns, or with `vouch --rebooted`. `--old-disks 1` avoids the wait after a reboot. A newcomer that has yet to join counts as absent, so three sound members, a rebooted one and a newcomer wait too, unless it can inherit. A power cut with one machine dead is as before.

That wait is forced. Six sound members and a rebooted one hold the same bytes as six and a copy, whose original runs on with the other five. If they go on, then so do those six, once a copy of any of the first turns up there. That is two old disks of twelve.

**Options that lost.**

| option | why |
|---|---|
| A majority only for empty disks and newcomers | A copy looks like a reboot. The model breaks each of the three kinds of asker alone. |
| Half are verified, and a majority has logged the generation | Two machines that are rebuilt at once are each other's seventh. That takes four bad disks of twelve. |
| The same, with nine of twelve up | It seems safe by counting, but not beside a member that joined on half. It was not modelled, and gains nothing for six. |

**Why the model missed it.** It stopped a former holder at once. A replaced machine could return, but only in random walks, which never took the twenty right steps in a row. And nothing looked ahead while a seat had two machines.
[`old-disks.rs`](../../testing/models/old-disks.txt) now lets both run, and checks that no majority would go on with the earlier. It finds both histories, and [one more](successor-counts-a-lost-answer.md).
[`holders.py`](../../testing/models/holders.py) explores both sides of a partition in full, for every size and limit: all 38 cases hold, and so do the 14 that begin after a join on half.

**Where else half is relied on.** Each of these was read for the same mistake.

| rule | verdict |
|---|---|
| Timestamps, endorsements, pledges and notaries | Each needs a majority, whose answers expose a former holder. Only its two majorities were wrong. |
| Roll calls, refounding | They need a majority of a shard, which has three members. |
| Parcels: ten holders, and three or eight denials | They ask what any half remembers, and admit nobody. A denier has sealed the term of a leader that a majority elected. Their numbers now come from `Quorums`. |
| Disputes, and a second life's entries | Half only choose between two logs. The leader still needs a majority. |
| Whether a group is in use | Half only spare it a roll call's wait, which guards against a bad majority. |
| Resuming from a power cut | All but one answer, or as many as the limit needs. `holders.py` has both. |
| `vouch --rebooted` | It needs a majority up. It takes the operator's word that no disk is a copy. |
| A newcomer's five witnesses go back while the former holder returns | This was a lead in [the limit's page](../a-limit-on-old-disks.md). There are now seven, so two remember, and one of those answers. |

**Tests.** `two_holders` in the simulator plays both histories for six, eight, ten and twelve members, under every limit, with empty disks and copies.
The planted mistakes `anybody-joins-on-half`, `empty-disk-joins-on-half` and `rebooted-disk-joins-on-half` are the old rule and parts of it.
On real processes there are [the rebuild](../../testing/defects/seat-is-sold-twice-after-a-machine-was-rebuilt.py) and [the move](../../testing/defects/sale-is-called-aborted-after-a-coordinator-moved.py). [Some tests had demanded the old rule](../corrected-checks/joining-on-half.md).

**Runs.** On six hosts and twelve, with empty disks and with copies, each script failed on 0.4, and then passed at least 16 times: 145 passes in all, and no failure. 3 more runs of the move on twelve hosts ended in their setup, on a crowded machine, and were not examined.
Twice a machine joined on half under 0.4, every node was upgraded behind the same partition, and the second bad disk then sold nothing. An independent check repeated that in eight clusters, and found no second majority in 44 rounds of other faults.
Of the 273 results beside `old-disks.rs`, 153 are from the present rules. The others, most of the exhaustive cases of three and five among them, were not run again. The peak was not timed, since no commit takes this path.

**Two tests that showed nothing.** As first written, the simulator's move and its race for the generation passed with their mistakes planted. The catalog's log told the former holder of the move, and the successor was cut off too soon. Both now fail with them.

**A lead.** In three of those eight clusters both holders of a shard's member kept running, where one should exit. Sales went on.
