# Healthy majorities that did not serve

An independent review found four ways in which a group with a healthy majority served nobody, or kept changing leader. Each now has a script in
`testing/sim/tests/scripted/majorities.rs` that failed before.

## Four of five, after a power cut

**Problem.** A rebooted replica takes the furthest log among those that answer it as its *floor*, and votes for nothing below. The old leader is
nearly always one entry ahead. If it came back for a moment and then died, the floor was an entry that nobody else had. Replicas passed their floors
on, so the two that came later were stuck too.

**Decision.** A replica of five that is catching up without a leader goes on asking, and keeps the lowest floor of any complete round. Answers
to it name only what is on disk. The four now commit after 0.4 s on real processes (one run).

The model (now `testing/models/old-disks.rs`) was extended first. It explores every interleaving within small bounds.

| rule | the model says |
|---|---|
| The floor is never lowered | Stuck, after two reboots. |
| It is lowered, but floors are passed on | Stuck: two replicas keep handing each other the old floor. |
| Two answers lower it | Loses a replicated entry. |
| Three lower it, and the question does not make its hearer deaf to past lives | Loses a replicated entry. A leader that was not asked at first answers before it has synced its own entry, and then counts an acknowledgment from the previous life. |
| Three lower it, and each is asked as in the first rounds | Holds in all seven cases of safety, of 1.3 to 49 million states, and in the case of progress, of 13 million. |

**Wrong guess.** The fourth row. It was meant as a harmless simplification of the model. The code was never written that way, because every
message goes through `link`, but it shows that the deafness is needed in later rounds too.

A group of three does not ask again. It would need an answer from the dead member.

## Two bad disks of five

**Problem.** The first version of that change passed no floor on at all, and let any replica lower its own. An independent attack then lost a commit that the
code before it had kept. The commit was on three disks. Its leader crashed, the second came back old and learned the right floor, and the third came back
empty. The second told it only of its old log. The model had missed this because it let two bad disks overlap only if both replicas knew.

**Decision.** A suspect is told its answerer's floor, as it used to be, and a replica that knows that it has lost data never lowers its own. The model
loses a replicated entry without either half. With both, the safe rows below hold, and so does the case of progress.

A replica *knows* if its disk is empty or damaged, or its witness says that the disk is old. After a reboot there is no witness.

| the second disk goes bad | who knows | floors never lowered | first version | now |
|---|---|---|---|---|
| After the first has caught up | Anybody or nobody | safe | safe | safe |
| At any time | Both | safe | safe | safe |
| After the first has its floor | One of them | safe | **loses** | safe |
| After the first has its floor | Neither | safe | **loses** | **loses** |
| Before the first has its floor | One or neither | **loses** | **loses** | **loses** |

The last column is the model's, and the others are partly argued. A floor is not kept on disk, so a replica that restarts is back in the last row.

**The fourth row is the price of lowering floors, and it stays.** Two rebooted replicas have a floor that only a silent fifth has on disk. If their disks are old, the entry may be a
commit, and they must wait. If not, it is the stuck group above, and they must not. What they have heard can be the same in both, so no rule does both. The first takes two machines
restored from old copies within moments, while a third is away, and the last row would lose that commit anyway. The second takes a power cut and one failure.

## Syncs of 420 ms

An election takes two syncs in a row, and was given 850 ms at most, after which the candidate threw its votes away. Now the timer stands still
while a replica's own vote waits for its disk, and each failed election adds 300 ms, up to 1.75 s. Doubling without a limit would elect a leader on any disk, but
a candidate that died as its group was healed would then cost more than the five seconds (argued, not built).

## A group handed back to a node that cannot serve it

The hand-back compared delays, and silence adds no delay. The preferred leader must now reach as many groups as the present one, and a majority of its own.

## Heartbeats behind a large entry

7.5 MB take 0.6 s at 100 Mbit/s, and followers wait 250 ms. The first two options were argued, not built.

1. *A second connection for heartbeats.* A leader whose entries get nowhere would then keep its group.
2. *Send it in pieces, each a sign of life.* Everything else still waits 0.6 s, which makes [the leader late](../a-late-leader.md).
3. *The follower fetches an entry of over 1 MiB, 1 MiB at a time.* Chosen. The leader keeps no state, and Raft's own retries cover every loss.

That commit is now logged after 0.8 s, with no election (one run). The price is a round trip for each piece, so such an entry crosses a
round trip of 70 ms at no more than 15 MB/s (calculated).

Small commits wait behind it. Pieces were at first 512 KiB, which an independent attack found costly. In the simulator, with a round trip of 30 ms and four
commits of 1 MB always under way (one run of 4 s each):

| an entry of over 1 MiB goes | large commits | small commits' median | their longest |
|---|--:|--:|--:|
| Whole, as it used to | 168 | 90 ms | 145 ms |
| In pieces of 512 KiB | 68 | 235 ms | 400 ms |
| In pieces of 1 MiB. Chosen | 127 | 100 ms | 255 ms |

With 1 MiB the leader also keeps its group at 50 Mbit/s (one run).
