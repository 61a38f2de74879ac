# Coming back on an old disk

Raft assumes that a replica remembers what it has acknowledged and whom it has voted for. A disk is *bad* from when it goes
old, empty or damaged until it has caught up. The aim: while a majority of a group's disks are good, nothing is lost and no answer is
wrong. With more bad disks than that, a group waits if any replica or shard that it hears from knows better.

This page has the rule as built. Each bug has a page of its own: [two old disks of five](bugs/two-old-disks-of-five.md),
[a disk with its witness](bugs/old-disks-pass-for-current.md), [a resumed snapshot](bugs/resumed-snapshot.md),
[a replaced machine](bugs/replaced-machine-returns.md), [a restored group](bugs/restored-group-answers-too-soon.md),
[a damaged last frame](bugs/damaged-last-frame-passes-for-torn.md) and [shortened logs](bugs/short-logs-delete-table.md).

## The rule

A replica that cannot vouch for its disk asks the others how far the group got, in rounds. It takes the furthest position as its
*floor*, and neither stands nor votes for a shorter log until it is there (`crates/replica/src/guard/rejoin.rs`).

| | part | planted bug | model without it |
|---|---|---|---|
| 1 | An answer is *verified* if its giver is sound, or is catching up and passes on its floor. One that has lost data must have had that floor from verified answers itself, or have followed a leader to it. | `unverified-answers-count`, `lost-replica-answers`, `floor-kept-from-a-suspect`, `rebooted-vouch-through-the-lost`, `follower-without-a-table-is-not-believed` | loses |
| 2 | A round has enough answers if (a) a majority of the group gave verified ones, or (b) all the others answered, only a minority is known to be bad, and a majority answered from disks that are not empty or damaged. | `rejoin-on-two-answers`, `anybody-joins-on-half`, `exposed-disk-counts-as-empty`, `rejoined-replica-takes-no-floor` | loses |
| 3 | The last round counts only members that answered an earlier one in the same life. With five or more, that one must follow the asker's generation. | `answer-from-before-the-generation-counts`, `rejoin-in-one-round`, `answer-from-an-earlier-life-counts` | loses |
| 4 | Lowering a floor takes such a round too, with only sound members as verified. | `floor-never-lowered`, `floor-lowered-on-any-word`, `floor-lowered-on-two-answers` | loses, or elects nobody |
| 5 | **Marks.** Once its group serves, the leader notes each member's last acknowledged, replicated entry. Every message and frame carries these. A replica that lacks its own marked entry has lost data. | `marks-never-raised`, `marks-wait-for-an-entry`, `own-mark-ignored` | two leaders |
| 6 | A replica that lacks anybody's marked entry neither stands nor leads. | `candidate-ignores-marks` | loses |
| 7 | **Generations.** A replica that rejoins takes its seat's next generation, which those that answer log first. Whoever takes part with an earlier one has lost data. | `generation-never-claimed`, `copy-takes-no-generation`, `generation-not-logged` | loses |
| 8 | Entries are named by checksum too, and a replica has lost data if it is echoed a tick which it has not reached, or leads without an entry of its own term. Replicas [compare their histories](bugs/old-majority-reuses-a-term.md). | `entries-told-by-position`, `resumed-leader-is-followed`, `echo-ignored`, `resumed-leader-ignores-its-followers-logs`, `old-majority-outruns-the-marks`, `histories-not-compared` | not modelled |
| 9 | Votes, reads and timestamps, which bypass the log, wait for the same evidence. And [any node that has heard from a process](bugs/brief-snapshot-forgets-a-vote.md) since its snapshot exposes it. | `resumed-shard-leader-votes`, `resumed-catalog-leader-stamps`, `clock-jump-ignored`, `gone-back-keeps-its-witness` | not modelled |
| 10 | A witness that was put back from a copy can speak against a disk, but not for one. | `copied-witness-is-believed` | not modelled |
| 11 | Until a group has served since most of its machines booted, its roll call waits for every shard, the catalog waits for the decision groups, and nothing set aside is deleted. | `roll-call-gives-up`, `roll-call-ignores-a-replica-that-is-ahead`, `restored-catalog-stamps-at-once`, `strays-deleted-too-soon` | not modelled |
| 12 | Promises wait for [a seal](sealed-frames.md). A log that ends in a broken frame is vouched for only with `--even-if-torn`. | `broken-end-is-vouched-for` | `sealing.py` |
| 13 | **Past lives.** A replica that rejoins counts its vote in the highest term as spent. Nobody counts what it said before it restarted, once they know of that. | `rejoined-replica-votes-again`, `past-life-still-counts` | two leaders, or loses |
| 14 | **Hearsay.** Those that it did not ask hear of it from those that it did, and then count nobody else until they have asked again. A restart is taken for such news. | `rejoin-unknown-to-the-fourth`, `news-lost-in-a-restart`, `leader-of-three-heeds-no-news` | two leaders, or loses |
| 15 | A leader counts its own disk only beside followers that have [answered it since its sync](bugs/replaced-machine-returns.md#a-leader-that-was-stopped-in-mid-write). | `paused-leader-counts-old-acknowledgments` | loses |

The model is `testing/models/old-disks.rs`, and its results are beside it. It has one group, and a leader in it writes one entry, named by its
term. So it cannot express two entries at one position (8), other groups (9, 11) or files (10, 12). Scripted tests cover those.
In [a group of even size](bugs/coordinator-majority-is-not-enough.md), half will do for the last majority of part 2, and to lower a floor, [but not for 2(a)](bugs/two-majorities.md). And 2(b) [does without one member](bugs/twelve-wait-for-a-dead-machine.md).
The last two conditions of 2(b) matter only when a majority is bad, where the model expects a loss anyway. [The simulator counts their waits](operators-in-the-simulator.md). For the last, a coordinator [counts its own disk](bugs/one-lost-and-the-rest-rebooted.md).
Two more conditions can be taken out of the model without a loss:

- *That a replica which has lost data is verified before it has a table* (part 1). That only [spares a wait](bugs/reboot-waits-for-a-copy.md), which its planted bug shows.
- *That such a replica never lowers its floor.* The round that would lower it asks more of its answers than the inquiry that set it, and by the proof below any such round covers every commit, whoever asks.
  With a majority of bad disks the condition saves nothing either: that round needs three sound replicas without the commit, which can elect a leader by themselves, or answers from everybody, on which the others
  lower their floors too. So the planted bug `lost-replica-lowers-its-floor`, which no test caught, did no harm. `floor-lowered-on-two-answers` has taken its place.

## Why it is safe

A commit is on a majority. Under 2(a), that majority contains a verified answerer. Under 2(b), it contains a good disk, which answered or is
the asker's own. Part 3 makes all answers speak for one instant, when only a minority was bad. So the floor covers every commit, and the term
every election. Parts 13 to 15 keep a commit or an election from being completed later with what a bad disk has forgotten. Parts 5 to 12 only add suspicion.

## What it costs

- [Four of five](bugs/four-of-five-stuck.md) no longer resume by themselves after a power cut. More generally, five with one away admit a
  rebooted member only while three others are sound.
- After a whole decision group has rebooted, a shard without a majority of its replicas holds up every outcome, until it is back or an operator vouches.
- After all of the catalog's machines have rebooted, nothing is read or committed until a decision group has served and none is halted, and for up to 1.5 s more if one is down.
- A replica that rejoins, after a reboot too, waits for a sync of its own and one on a majority. So a stalled disk elsewhere holds it up.
- Two old disks of three are exposed by the third, and the group then waits for one `vouch`. `714682b` went on by itself if all three were there, which is not safe: the two may have
  committed a sale that the third missed. Every disk then holds the same bytes as if they had not, and the group knows that a majority is bad.
- Two live machines for one seat keep displacing each other, and the seat counts for nothing meanwhile.
- A log that falls quiet writes one more frame, 100 ms later. Every entry is checksummed once more on each replica, and messages and frames are longer by the marks.
- A shard's leader defers votes and reads for one round trip to its followers whenever any node connects to it.
- The directory format became 10 and the peer protocol 6, with no migration. [They are now 11 and 7](bugs/two-histories-share-a-term.md). A node refuses a directory of another format, says so, and changes nothing in it.

## How it was checked

Besides the tests above, every procedure of [recovery.md](../docs/recovery.md) was followed on local clusters of three and of five, with the commands that `status` offered.
Processes were killed and witnesses removed in place of `systemctl` and reboots, and the `ssh` and `scp` steps were left out. The recorder ran its faults for old, empty and damaged disks
and for power cuts on both, at a low rate. It found [one more wrong answer](bugs/restored-group-answers-too-soon.md), which is fixed. With five, only `power-but-one` missed the 5 seconds.

The page was followed again near the end, by somebody who had not written it, with a few sales before each fault and a check of every seat and outcome afterwards. The same stand-ins were used, and the coordinators' groups had three members, and five where noted.

| procedure | result |
|---|---|
| Replacing a machine, only its disk, and at another peer address (three and five) | Sound within a second, and nothing lost. |
| A power cut, with all back, and with one machine away (three and five) | The second needed `vouch --rebooted --yes`. Nothing lost. |
| `locks`, `resolve` and `drain` (three and five) | As described. |
| No majority; a shard or the catalog that needs a group; a roll call that needs a shard; a reboot while another is away or empty | `status` said what the table says, and its command ended the wait. The last needed none. Nothing lost. |
| A majority have lost data: the files put back with the page's commands, and the loss accepted, for a shard and for coordinators (three and five) | Nothing lost, since one replica had everything. |
| Every log of a shard lost | `bootstrap` refused. `status` offers no vouch at first, and three were needed, which the page did not say. The shard began empty. |
| Two histories of the catalog | The choice needed a second vouch, which the page now says. Nothing lost. |
| A shard (three) or a decision group (three and five) on old disks | It halted. With the newer disks back, nothing was lost. With the vouches, exactly the three later sales or outcomes were. |
| The catalog on old disks (three and five) | It moved beyond its old term by itself. |

Not followed: `ssh`, `scp`, `systemctl`, new keys and tokens, `--even-if-torn`, `--even-if-behind`, a last replica that is still copying, and a commit that comes out differently.

## What remains

- [A snapshot that nobody present saw go further](bugs/unseen-snapshot.md#what-remains), in a group of odd size, under the assumptions on its page.
- [A majority of old disks that nothing contradicts](bugs/unnoticed-old-majority.md).

## What remained, and has been fixed since

- [A stale answer ended a restored group's roll call](bugs/stale-answer-ends-roll-call.md).
- [A restored catalog did not wait for a silent decision group](bugs/restored-catalog-outwaits-a-group.md).

## What was tried and dropped

- **Letting three resume with one empty disk and two reboots.** Those two know no more than two with the third away, and `714682b` waited there. Coordinators [now do](bugs/one-lost-and-the-rest-rebooted.md).
- **Counting no lost disk under 2(b).** Five then waited for an operator when marks exposed two old disks, though all five had answered.
- **Voiding votes on news of a mark or a generation.** It missed a vote that was still on its way. Part 6 does not, and the model holds without it.
- **Generations only for replicas that have lost data.** A successor on a copy of the disk was then sound before anybody had logged it.
- **Dropping a floor on `vouch --rebooted`.** It could lose a commit that the replica had heard of. A vouched replica of five now only lowers its floor as it did on `714682b`.
- **A mark after each sync, to tell damage from tearing.** It is not itself synced, so its absence proves nothing. The extra frame of a quiet log does the same for all but the last 100 ms.

## Who tried to break it

An independent check read the first design, and made twelve findings. The worst: a resumed leader could rewrite a marked position unnoticed, or leave
its second entry on a follower (part 8); an old majority could erase the evidence by going on for long enough (8); timestamps bypassed the marks (9); a vote in
flight escaped them (6); ending a roll call by hand switched it off for good; and a replica that was being rebuilt could wedge its group. Each has a test now.

A second check attacked the code with real processes: 150 rounds of kills, pauses and power cuts with a minority of old, empty and shortened disks, and 480 scripted resumptions. It sold a seat twice
in two ways, with a successor on a copied disk (part 7) and with a shard's leader resumed before any mark had gone out (8). It had set-aside files deleted by ending a roll call, got cut and
overwritten logs past `vouch --rebooted`, and wedged groups that had a majority of old disks, with a `status` that named no way out. Those are fixed too,
as is what it found on a rerun: the generations of a restored group counted against the newer disks when those were put back. That last fix [was incomplete](bugs/newer-disks-count-as-lost.md).

One finding was fixed only later: a shard's leader that had just been deposed could [end a roll call with an answer that was too low](bugs/stale-answer-ends-roll-call.md).

**The peak**, with this and the other fixes, has the same rate and CPU time as on `714682b`. Its p99 was 63, 50 and 43 ms, against 41, 41 and 37. See [the benchmarks](runs/benchmarks.md#what-the-fixes-cost).

A third independent check combined partitions with one old, empty or rebooted disk at a time, on groups of three and five. In 57 rounds and 18,000 sales nothing was lost or wrong.
It found two recoveries that stuck, both since fixed: [a term that is used again](bugs/old-majority-reuses-a-term.md), and [newer disks that count as lost](bugs/newer-disks-count-as-lost.md).
