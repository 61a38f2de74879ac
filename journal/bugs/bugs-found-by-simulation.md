# Bugs found by simulation

Every failure that `cargo xtask sim` has produced, and what it turned out to be. Seeds are those of
the code at the time. Each bug has a script in `testing/sim/tests/scripted`, which was seen to fail
with the fix taken out.

## In the system

**1. Standing for election just after a snapshot panicked** (seed 58, and six more of the first 200).
Raft was told what had been applied only when an entry was applied, not when a snapshot was
installed. Before standing it looks through the entries that it believes unapplied, and they were
gone. It is now told at once.

**2. A frame whose sync had failed was trusted after a restart** (44). The node did stop at the
failed sync. But the next process could still read the frame from the page cache, synced the file,
and got a success: Linux had already given those pages up. It acknowledged the frame and wrote more
after it, and the next power loss left a hole in mid-log. On all three replicas, that loses a commit.
Recovery now writes the newest frame again before it syncs.

**3. A leader with a stalled disk kept its group** (84). It judged its disk by whether the followers
had replicated an entry without it. With one follower waiting for a snapshot from that same disk,
they never could. A write that is under way for half a second now makes a replica unfit to lead.

**4. The same, for another reason** (518). A replica that has handed over because of a slow disk
declines to lead for 30 seconds. When both followers had, a leader whose disk had stopped altogether
had nobody to hand over to. Fitness now has three grades, and a leader yields to any better one.

**5. A shard leader cut off from the coordinators held its keys for ever** (47). Its followers could
reach both sides, so it stayed leader, and only the leader asks about attempts in doubt. After a
second it now has its followers ask too, and they pass the answers on.

**6. With short timeouts, a coordinator never found a shard's new leader** (248). The announcement
was lost. A leader was doubted only when a stage request was sent again, after 400 ms, and every
transaction gave up sooner than that. A deadline now raises the doubt as well.

**7. A request that had committed was rejected** (587, 743, 1407, 1590, 1711). A rejection promises
that the request changed nothing. The gateway sent a commit, lost the answer, sent it again after
the id had expired, and passed on "expired". The first fix distrusted a rejection after a resend.
Seeds 1164 and 3793 broke that, with a copy made by the network and a clock that jumped. Now an
oddly dated id is looked up before any copy of the commit leaves the gateway, and a later "expired"
becomes "unknown".

**8. A replica called itself sound before its witness was back** (1567). An operator who restarted
it on that word, with another replica away, would have stopped the group. Status now says "catching
up" until the witness is written.

**9. A follower chased snapshots for ever** (6490, 6617, 6622, 9903). When a snapshot was out of
date by the time it had been installed, the follower fetched the next one whole, although it now had
nearly all of the same runs. It now keeps them.

**10. An attempt went on after its id had expired** (889541652622, 889541663589). It could no longer
commit, and `resolve` answered "expired" without cancelling it. It is now aborted.

**11. A patient client kept keys held through a partial cut** (889541654147). An attempt that had
got nowhere in three seconds let go and began again, so it took the same keys at once, for as long
as its client's timeout allowed: up to 48 seconds. It is now aborted as `unavailable`.

**12. A follower with a slow disk was handed its group every three seconds** (889541651787). It was
the preferred leader, and only leaders judged their disks. It synced its own vote too late to win,
and each try cost the group a second. Followers now judge theirs too.

**13. A leader stopped work to wait for an heir that needed a snapshot** (603367282530). Its disk
had been slow, and the only fitter follower was far behind. Nothing is proposed during a handover,
and each that timed out was begun again at once. An heir must now be keeping up.

**14. Stuck transactions left no room for `resolve`** (603367282803). A decision leader could reach
its own group but not the catalog. Its queue filled with attempts that could not commit, and it shed
the very requests that would have cancelled them. An eighth of the queue is now kept for those.

**15. A slow follower still chased snapshots** (the script for bug 9, once its demand had been
restored). After a snapshot, Raft probes with one message at a time until the follower's log grows.
The next entry had left the leader's memory by then, so there was a snapshot twice a second. The
leader now resumes ordinary replication as soon as the snapshot is acknowledged.

**16. A leader kept handing over to an heir that was deaf** (928600845425). Its disk had been slow.
The heir could send but not receive, and its repeated fetches made it look fit. Each handover timed
out and the next began in the same tick, so nothing was proposed for over five seconds. An heir must
now have answered the leader lately.

## In the repairs

These were found while known gaps were being closed, and the demands made stricter.

- **A hollow leader served from its old state** (213). The checkpoint that it had copied was of its
  own term, so it was told to lead before it was told to restore. It logged a finish for an intent
  that had long been finished, and stopped. Restoring now comes first.
- **Two leaders that were both partly cut off** (291, 1444) stayed, or changed places for ever. See
  [the wrong guess](../one-placement-policy.md#before-the-policy-a-leader-that-is-partly-cut-off). Only seeds guard this one.
- **A patient commit held a seat through two leaders** (100909). It needed a store that was away. It
  would have given up after three seconds, but after two its group changed leader, and the new one
  began it afresh. A commit that the gateway sends again now gets only what is left of its time.
- **And through two leaders of a shard** (7893405160), since each new attempt had three seconds of its
  own. They now share them. The first guess was that the simulator had dated the key too early. With
  that changed the seed still failed, and the change was taken back.
- **An idle shard was handed to a slow disk** (238565). Its preferred leader had written nothing since
  its disk became slow, so it called itself fit. Its vote took two seconds to sync, deposed the leader
  and got nowhere. It is now sent an empty entry half a second before it is due to get its group back.
- **A shard leader that reached no coordinator stayed** (203617), because a decision group was down and
  no successor could have served. Nor could it. It now hands over, which at least frees its keys.

## By review, and then by script

Seeds could not have found these: they never lose a commit for real, and their messages have no limit
of size. Each was argued first, and has a planted bug or a script that fails with the fix taken out.

**A decision entry or checkpoint could outgrow a frame.** Branches now travel in both, and nothing
bounded their bytes below the 64 MiB at which a server drops a message. Seventeen of the largest
transactions in one batch would have stopped a decision group's log. And a shard's backlog counts
rows, so branches that only check could fill a feed almost without limit. A group now keeps at most
48 MiB of commits, half of it divided among the shards, and refuses the rest as busy.

**A shard on old disks stayed below its own fence for ever.** After a `vouch` its terms were lower than
the fence in the decision logs, which rightly gave it no page. They now tell it the term in force.

**A commit that depended on a lost one stopped every leader in turn.** A replay that was not valid was
a broken invariant unless the shard saw a gap. But a decision group that loses the end of its log leaves
no gap. The shard now goes on, logs the id and counts it. The simulator fails on any such count.

**A feed that had gone back could wedge a shard.** Places were given out again, and if two arrived out of
turn the shard waited for one that it already had, with every later commit's keys held.

**What waited for a takeover was bounded only in number**, at 20,000 requests of up to 4 MiB, and it was
the stale ones that were kept. It is now bounded in bytes, and the oldest go.

## In the simulator

These failures were the test's own. Each correction is one commit, so that it can be reviewed.

- **A made-up snapshot** (7, 19, 67, 154, 187) was rightly refused as not yet issued, and was issued
  to another client later. The checker now asks whether anyone had it when the request was sent.
- **Tiny queues** (8, 12, 21, 27, 66, 94, 105, 178). The five-second clients sent hundreds of
  questions at once into a queue of four, every 400 ms. They now keep the queue exactly full, and
  whatever is left after five seconds must be answered at its first try. The same change made the
  demand harder in two ways: the deadline could be overrun by some milliseconds before, and the new
  transaction did not write to ledgers.
- **A dead process's word** (1466). A node was killed in the very turn in which it reported itself
  sound, and the simulator believed the report afterwards.
- **A majority that needed a snapshot** (1531). One replica was dead and another needed 170 KB from a
  disk that gave 14 KB a second. The clock was stopped during such a copy, and that was wrong: the
  failure was the system's, and [is now fixed](../catching-up-without-a-pause.md).
- **An operator was needed, and none came** (889541652047). A rebooted replica took its floor from
  one that was then rolled back, so nobody had that entry and nobody could know that it did not
  matter. The group rightly waited. The simulator's operator acted only while the harmed disk was
  still in question. It now acts until all three replicas have been sound together.
- **Keys taken after the healing** (two of 4,000 seeds, with the odds of tiny queues and lasting
  partial cuts raised on purpose). A request that could not yet be resolved began its attempt 2.5
  seconds after the healing, and needed a link that was still cut. In just that case, a key now has
  five seconds from when it was taken.
- **The last read was too large** (two of 8,000 such seeds). It is now split at the limit.

## In the first drafts of [one forced write](../one-forced-write.md)

None gave a wrong answer. Where several seeds failed alike, only some were traced. Seeds drift with the
code, so these may no longer reach the same states.

- **A new leader that was cut off from the coordinators** never finished its takeover (700598326560 and six
  more). Its followers now ask for the feeds on its behalf.
- **The first cure for that**, standing aside, changed leader every second while a decision group was
  really down (839261048933 and six more). It was taken out.
- **Rows ahead of the log counted towards a full table** (700598327084, 700598329122), which no checkpoint
  could then empty. Only logged bytes count now.
- **A new leader waited for a decision group that had no majority** (252178136933 and nine more). That is
  the design's price. It was not fixed: [the demand was narrowed](../corrected-checks/README.md).

## Later

- **A decision leader whose syncs took 440 ms kept its group** (1000105), and nothing committed in five seconds.
  One follower was hollow, and the other had given way for a partial cut some seconds before, which made it
  no better on paper than the leader. A leader that finds its disk slow for the second time now hands over
  to any follower that keeps up. The seed drifts, so a script and the planted `slow-leader-stays` hold this.
- **A shard was handed back to a leader that was cut off from the coordinators** (40791548411, one of two failures
  in 100,000). The checks before a hand-back were made by the wrong node. The heir makes them now.
- **A shard's fence waited over 4.5 s behind cancellations** (7000582), which drained one tiny entry at a time.
  [A backlog now takes eight entries at most](../a-coordinators-turns.md#wrong-guesses).
- **A decision group stood still for over a second while a merge ended** (731000800732, `slog`).
  [Merges that are behind take longer steps](../a-table-without-stalls.md).
- **A leader with a stalled disk won its group back from its heir** (5734000900007, one in 56,300). In a group of five, the news of
  a restart renews the links between followers, and the heir's requests for votes were dropped for naming the old ends. Greeting a peer
  whenever its link is renewed did not cure it: the news itself may first come with a vote, and void the others. A candidate of five now asks
  again in each tick.
- **A leader whose merges had hung served for six seconds, and then stopped dead** (734000802264), when its table was overfull. The placement
  policy began to collect evidence only then, which took over a second. Now a replica is unfit at once if its table is overfull and the job that it waits for
  has been with the disk for three seconds. We did not move it sooner, since a slow merge that holds nothing up is no reason for an election.
- **The preferred leader stood for election for ever** (736002201177, `slog`). One peer had a longer log and refused it, and the other took 587 ms to sync
  its vote. It tried again every 550 ms, and each new term set back the timer of the one replica that could have won. From a second failed election on,
  a replica that has not voted now stands first.
- **A decision leader whose syncs took 360 ms stayed** (736002300257, `slog`), because it alone reached one shard's leader. That was overruled only
  for delays of 500 ms. It is now from 200.
- **A slow decision leader drowned in repeated `resolve`s** (735001800146, 735000301317 and 735000303252, all `slog` with a slowdown of 128). It searched the table for each,
  though most of the ids were pending. Now it does not, and those three pass. That gives it some room, and is [no cure for a larger flood](../limits-in-the-simulator.md#still-open).
- **[Fixed later](../leaving-by-a-hollow-follower.md)** (735000101882): a decision leader was cut off from a shard and from one follower, and the other follower was still copying a table of many tiny files, one at a time,
  when the five seconds ended. Nobody could take over.
  Seed 5738001701036 looks the same, with two replicas of five still copying. And the flood of `resolve`s still fails `slog` for 737000601493 and 736000901425.
- **A decision leader on a stalled disk stayed, though one follower was well** (736002101293). The other follower was copying a table, and
  its own had become overfull. It reported that wait as its disk's delay, so the good follower seemed to have no quick majority either. But a follower
  with an overfull table goes on logging. A replica now tells others only the delay of its log.

## By scripts that put a whole group on old disks

No seed does that. The scripts found four ways to lose a commit or give a stale answer, and a fifth in the first
cure: see [a whole group on old disks](../a-whole-group-on-old-disks.md). Each is now a planted mistake.

## A witness that was left behind

A node in a loop of crashes died four times in a row after it had written a frame and before it told its witness (`limits`, 63). Each start
took up the new frame, until the last one that the witness knew was overwritten. The replica then took its good disk for an old one. A start now
tells the witness of the newest frame that it has secured.

## A split that began after its request had failed

A catalog that waited for a vouch kept a request to split, and began it six seconds after its timeout (`upheaval`, 916997800178). It could as well have been an hour later.
A catalog that can log nothing now drops the changes that time out.

## Corrections that multiplied

One run never ended, and took 11 GB (`upheaval`, 60477446454). Two replicas of a refounded shard were rejoining, on a network that repeated 16% of messages. Each answered every stale message with a `Hello`, or with two,
which were stale in their turn. They reached a million messages a simulated second. A link now carries 32 corrections a tick at most, and a script counts them.

**The cause**, from a trace of that run. A link took any other incarnation than the last for a restart, so each late message from a dead process renewed it twice: about 150 times in a second.
Each renewal made all the corrections under way stale, and each of those was answered. The network's repeats added to them, and every real restart turned the whole crowd into late messages.
The cap hid a second effect: a steady trickle of such messages kept a healthy follower's acknowledgments from ever counting.

A link now remembers the peer's last eight lives. One of those renews it only by naming the present end, which a paused machine can learn and a dead process cannot.
Our first version addressed its correction to the life that it took for the present one. Every script passed, but 10 of 890 random runs did not: two replicas each took the other's present life for a past one, for good.
The script is `floods::late_messages_from_a_replicas_past_life_do_not_keep_it_from_its_leader`, and the planted bug `past-life-renews-the-link`.

The cap stays as a bound. One correction a tick, as groups of five have, would be simpler, but fewer messages shift every later random draw, and three scripts then fail:

| script in | with the shifted timing |
|---|---|
| `majorities` | Its first commit, on disks that take up to 1.8 s, misses its 5 s. |
| `vouching` | The third replica gives way by itself, where the script demands that an operator is asked. |
| `resumed` | The resumed leader rightly gives up its false log, and the simulator has no record of harm to that disk by then. |
