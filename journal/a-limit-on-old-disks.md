# A limit on old disks

## The problem

A power cut that kills a zone leaves eight of twelve coordinators, and they waited for an operator. So did a zone that rebooted while another was dead.
No rule can end that wait while any five disks may be old: [the eight hold the same bytes](bugs/rebooted-replica-waits.md) as if they had forgotten a sale.
But many operators never put a disk back. They paid for a risk that they do not run.

## The design

The layout may say that at most *N* coordinators are on old disks at once. A group that can spare *s* members then resumes with *s* + 1 + *N* whose disks look whole, and never with less than a majority.
For twelve that is six more than *N*. Without the setting no message, timer or rule differs.

| question | answer | why |
|---|---|---|
| Do empty and damaged disks use up the limit? | No. They count as absent. | They know what they are. Any minority may still be bad in all. |
| A disk that the others have proved old? | It counts as absent too, and the limit stays. | A follower of a resumed leader is exposed without being old. So a proof says nothing of how many are left. |
| A lost last write? | It is harmless. | Nothing is promised before its [seal](sealed-frames.md). A disk that [silently loses more](bugs/two-lost-writes.md) is an old one. |
| Inherited files? | Absent, until the move is over. | A newcomer that loses its disk and then inherits has forgotten its promises, though nobody put anything back. |
| A former holder? | A newcomer needs seven answers of twelve, not six. | The former holder's disk is good. With six, it, one old disk and the five that missed the move could go on. |
| Parcels? | *N* + 3 denials from sound or whole-looking disks give one up. | Two never had a named parcel, and *N* may have forgotten it. Of *N* + 6, four have pieces or that many deny. |
| Shards? | Their rule is unchanged, so each survives one old disk. | They are [refounded](refounding.md) from the feeds. A group of three or five now speaks for a founder as a wide one does, since the limit rules out that most of it is from a backup. |
| Roll calls and tallies? | Unchanged. | They need a majority of each shard. Beyond the limit they still halt a group that a shard contradicts. |
| How soon? | After half a second without a new answer. | A late member could expose more disks than the limit allows. |

### Raising the number

After the number has risen from 1 to 5, five disks may come back from before that, and each says 1. With two members that missed the change they would be seven.

| option | verdict |
|---|---|
| The catalog logs it, and that is all | Only seven have it. The model breaks this in 65 of 69 cases. |
| A round goes by the highest number in its answers | An emptied disk then rejoins with the cluster file's number, and may never get the layout. Such disks add up. The model breaks this in 65 cases too. |
| Each replica logs the number in its frames | It needs another format of frames, and every group must log it before the command ends. |
| **Every coordinator syncs the layout before the command succeeds, and a member ignores answers from a higher number than its own** | Chosen. Whoever is sound then has the number, and every round has a good disk. No versions are compared. |

A coordinator that is dead for good must be removed first. A lower number needs no such care: whoever lacks it only waits longer.
The cluster file's number is part of its fingerprint, so an edit is refused, where it would otherwise have been ignored.

## Evidence

- [`old-disks.rs`](../testing/models/old-disks.txt) walks every size from 3 to 12 under every limit, from a power cut and at random, with empty disks beside the old ones. With one more old disk it breaks, except that the walks did not find that for nine and eleven members under a limit of 0.
- [`limits.py`](../testing/models/limits.py) explores the 69 ways to raise a limit, by counts of members. Its rule for parcels is only arithmetic. [`holders.py`](../testing/models/holders.py) has the moves.
- The scripts in `old_disks` stage the two histories of the proof. With as many old disks as the limit allows the group waits. With one more a seat is sold twice, and the check of the history says so.
- The story `outages` does the same under load, with changes of the limit and moves. Four planted mistakes are caught.

### On real processes

`testing/defects/ordinary-failures.py -- --old-disks 1`, on twelve hosts with eight buyers. These are single runs, on four cores of a machine whose load was over 100. The stores agreed with the buyers after each.

| failure | until a sale on every shard | without a limit |
|---|--:|---|
| Power cut, two machines dead | 2.1 s | an operator |
| Power cut, a zone dead | 2.1 s | an operator |
| A zone is dead, and a second reboots | 2.5 s | an operator |
| Ten others | 0.1 to 1.7 s | no operator |
| Power cut, one machine dead, syncs of 80 ms | over 8 s, and 6.0 s in a second run | 6.2 s |

The last row is [a bug of its own](bugs/dead-machine-slows-a-recovery.md). On 418e54dc, at a load of about 50, it took 5.0 s, and the first three took 2.0 to 2.2 s. With a limit of 2, the two failures of zones took 2.0 and 2.2 s.
`limit-on-old-disks.py` lowers and raises the number, and puts back two disks from the time of the lower one.

## What remains

- With an old disk among just enough members, the others may expose it. They then wait for one more.
- A power cut in the second of a move needs one more member, since the newcomer does not count.
- A coordinator whose disk is too full for a higher number stops, until there is room.

Without a limit, a newcomer of an even group still joined on six answers. That was noted here as a lead that would take five old disks. [One lost disk was enough](bugs/two-majorities.md), and every newcomer now needs seven.
