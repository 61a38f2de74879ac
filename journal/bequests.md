# Keeping a former holder's copy usable

## The problem

A move shuts the former holder out at once. With one lost disk, that [lost a sale](bugs/move-drops-the-second-copy.md), and left groups waiting in [two](bugs/group-waits-for-a-hollow-newcomer.md) other [ways](bugs/move-and-faults-strand-a-group.md).
No rule of the planner can close that, because its reports are old when the layout arrives.

## The design

| rule | why |
|---|---|
| A newcomer joins only once a majority of the group, without it, has its floor on whole disks. | Every commit that needed the former holder then has its copies again, and the floor cannot be lost with one disk. |
| Until then it has promised nothing. After 0.5 s it begins to copy the former holder's log and table, file by file. If that ends first, it opens those, and rejoins as after a reboot. | The copy is usable whatever has become of the rest of the group, and of the catalog. |
| Once it has joined and reached its floor, it is sound while it still copies its table, if another follower's log reaches its own. | It may stand, and pass on entries that only it and a lost leader had. |

The files must be from the very tenure before, which the layout now names. If no witness speaks for them, or the newcomer [may have joined before](bugs/emptied-newcomer-passes-for-rebooted.md), they count as an old disk, which only a vouch can use. [After two losses at once](bugs/power-cut-while-healing-two-losses.md) they need no witness.
To an operator they also count as one [until every peer has answered](bugs/lone-newcomer-passes-for-rebooted.md).
The former holder first marks its directory, so that no stale layout opens it again. A newcomer that gets nothing from it for 30 s joins as before.
The messages and the layout's field need cluster version 15. Until an upgrade is finished, only the planner's guard and the third rule apply.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| A learner that copies before the move | Links, marks and archives are all by member. And the last entries would still have to follow the handover. |
| Always copy the directory, and only then take part | The member would be missing for as long as that takes, where a hollow newcomer votes within milliseconds. |
| The catalog gives the member back | Not if the catalog is the group that waits. |
| The former holder stops acknowledging, and moves once the others have its log | A failure meanwhile stops the group, and a timeout opens the window again. |
| Inherited files are sound, as their witness says | The model breaks it: a newcomer votes, loses its disk, and inherits. Giving the witness only once would mend that, but not a replaced machine that returns, since a move forgets the member's generations. |

## Evidence

**The model** ([results](../testing/models/old-disks.txt)) now checks that a majority of the seats have each replicated entry, could inherit it, or have a bad disk. That breaks without bequests, and without the first rule.
It holds in all 8.9 and 3.5 million states of two cases of three members, and in 30,000 walks of five. Three more wrong rules elect a second leader. It has no skipped entries, so the third rule is only tested.

**The simulator**, with both [loosened checks](corrected-checks/a-majority-waits-for-a-lost-entry.md) taken back, passed 1,620 fresh runs each of `heal` and `upheaval`. Of those, 11 and 1 still ended with a group that had too few good disks.
A wrong first try removed stray copies just before it installed them, which 19 of the first 348 runs showed.

## What it costs

- A newcomer may join one tick later, while the slower follower reaches its floor.
- If a follower stops getting entries in the second of a move, the group now waits for it, or for the copy of the files. It used to go on with the leader and the empty newcomer.
- That copy has one piece of 512 KiB under way, and is not paced. Its speed has not been measured.

## What remains

- If only the inherited files have some commit, and the leader's disk is lost, a coordinator's group waits for `vouch --rebooted`, as with [any rebooted replica beside a lost one](one-lost-and-one-rebooted.md). Nothing is lost. A shard refounds itself.
- If the other two disks are both lost after the newcomer has joined and before it has its table, it inherits only once an operator has given it an empty disk.
