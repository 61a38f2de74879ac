# One placement policy

**Problem.** Nine reasons to move a leader sat in four crates, each with its own detector and its own pause. Each fault that nobody had listed went
unseen: with 60 to 90 ms added to one decision leader's packets, a fifth of all buyers gave up for as long as it lasted. And the detectors fired
when they should not. With every node on four shared cores and no fault, 21 runs of 24 had elections, most for "short of CPU time".

**Decision.** Five times a second a leader measures what a transaction waits for on its machine: round trips, a core, and the disks. If that
comes to over 40 ms, or a group is out of reach, its followers measure the same. It hands over to one that has less than half its delay, and 40 ms less again, in
four rounds. `crates/node/src/placement/policy.rs` decides, and one call transfers leadership.

## Options

The first three were argued, not built.

1. *Watch the latency of commits.* It is the real thing, but an overloaded leader looks like an ill one, and a follower has nothing to compare.
2. *Move, and move back if it does not help.* It needs no model, but holds an election at every surge.
3. *Followers time their leader.* They see its link, but not whether theirs to the shards is better.
4. *Both run the same probe, and the node's own work is taken out of it.* Chosen.

## Busy is not ill

| what looks slow | how it is taken out |
|---|---|
| A pong waits behind the leader's own backlog. | Four times the CPU time of its longest run of turns is subtracted. |
| The node that answers is the busy one. | It says how long it may have held the ping. |
| A tick is late. | Twice the CPU time since the last is subtracted. |
| The core thread queues behind the node's own API threads. | Their CPU time is subtracted, and then as much as it worked. |
| A burst fills the leader's table before its followers'. | A full table counts only once a single checkpoint has kept it so for 500 ms. The first draft moved leaders for this in simulated bursts. |
| The disk is full of the leader's writes. | Followers write the same bytes. |
| The network card is full, or a quota is spent. | It cannot be seen beforehand. A replica that was well as soon as it followed stays the next time, [if its successor was outdone too](bugs/starved-winner-keeps-its-groups.md), so a group changes leader at most once for each member in 30 s. |

## What the drafts got wrong

- **A round without answers counted as a good one**, and answers that came in a bunch counted once. A leader that lost 15% of its messages
  was still there after 2 s. Followers now keep measuring on their own clock, and every answer counts.
- **A lossy decision leader moved two shards.** Their leaders' connections to it were busy and so stalled more often than their followers' idle
  ones. The slowest node is now left out of the mean. So a path that is slow between just two leaders moves nobody, until it is silent.
- **A crowded machine.** In a run of 35 s whose nodes queued for a core 10 to 90 times as long as they worked, with three pauses, there were ten
  handovers for being outdone. Nine were for reach: leader and follower missed the same silent node, or found it again, a round or two apart. A follower now needs
  a later answer than its leader does, and one that is itself crowded was no refuge from waiting. That last rule [kept a starved leader](a-late-leader.md), and is gone.
- **A majority with a stalled disk**: see [groups of five](groups-of-five.md).

## The constants

They were reasoned from the faults above and checked in the simulator, not tuned on many machines. There, each of a link with 60 ms more, a link
that loses 15% of its messages, syncs of 80 ms and a tenth of a core moves its leader within 2 s, once, and moves no other. None moves when all have them.
Loss has not been tried on real TCP.

Clients do their part without moving anything. A new id avoids a decision group whose leader answers much more slowly than the other leaders do.
Sending through another coordinator instead was rejected: in a surge all the leaders look slow beside idle followers, and every call would be sent twice.

## Before the policy: who leads

**Problem.** With the catalog's leader cut off at peak, a sixth of the buyers waited for up to 5.3 s, though
the catalog had a new leader in 0.6 s. It happened in one cut of 25.

**How we knew.** We could not make it happen again, so this is inferred from that run's report. Reads were stuck as often as
commits, and nothing was shed, so the requests were reaching no leader. And the first decision group's leader used a
third less CPU than the others, about what its API costs. So clients were sending through another node: the one
that had led that group for a few seconds during an earlier fault, and that was now cut off.

A leader announced itself once. A coordinator that missed that, and had no requests to forward, never asked. And
clients believe the majority of the coordinators.

**Decision.** A decision leader announces itself twice a second. Sending terms to the clients would have worked too,
but changes the public API. A script loses the first announcement.

**Wrong guesses.** We looked first at the stamper, then at connections left half open, and then at a follower
that was catching up.

**Found on the way.** The same replica won nine elections of nine. A follower drew its patience only when it stood, so a long draw
was kept for ever. With a new draw for each silence, the longest wait after a cut went from 0.95 to 1.2 s to
0.74 to 0.94 s (nine cuts and six).

**Left.** The same can happen for a shard, where it mends itself: a coordinator that sends to a former leader
asks again after 400 ms.

## Before the policy: a leader that is partly cut off

This is now one case of the policy, which keeps the rules found here.

**Problem.** A leader that keeps its followers keeps its group, even if it cannot reach the catalog, a
shard or the coordinators. Nothing committed through it, and the simulator excused that.

**Options.**

1. *Relay everything through the followers*, as inquiries are. Every message would need a second
   route and a second rule for who may send it, and the detour would last as long as the cut.
2. *Step down when work times out.* Work also times out when the other side is down or overloaded,
   which is the worst moment for an election.
3. *Hand over to a follower that is shown to do better.*

**Chosen: 3**, in a file of its own. While all is well, a leader pings each leader that it
needs twice a second, and nothing is added to a transaction's path. It hands over after about 1.25 s
of silence, or 1.75 s if it is not a decision leader (by the timers; not measured on real processes).

**A wrong guess.** The first draft gave way to any follower that reached *the one leader that was
missing*. Two of 6,000 seeds failed, both with a broken node at each end. In 291 neither side's
followers could reach the other side's leader, so nobody moved. In 1444 each of two coordinators
lacked a different shard, and they passed the group back and forth. Now a follower must reach more
in all: first more majorities, which shows who is at fault, and then more leaders.

**What remains.** Whoever gave way does not ask for its group for 30 s. If it is the preferred leader
and the cut lasts, it then gets it back, and the group loses those 1.25 or 1.75 s again.

**Handing a shard back.** A shard's new leader needs every decision group, so the routine return to the
preferred leader was held off while the pings above said that one was silent. They take up to a second to say
so, and a cut-off leader takes as long again to notice. An independent run fell into that gap, and shards stopped
for the whole outage. Now the shard asks each decision leader for a round of confirmation, and hands back on the
last answer. In the simulator, a majority that is lost 40 ms before the hand-back was due no longer stops it.

Those answers at first named no offer, so one that was delayed for seconds could start a hand-back during a later outage.
Now each names the offer that it is for, and an offer lapses after 250 ms. The price is that no shard is handed back
where three round trips take longer than that.

**A needless handover as a cluster starts.** An independent check saw a preferred leader give way while the groups were
still being elected. A follower pings a moment after its leader, so while leaders keep appearing it always reaches more.
Now the count starts again whenever the leader has caught up with what the follower reached at first. The cause is inferred
from the code: six starts of `brambleway` before the change did not show it again.

**And just after a hand-back.** The check then saw a decision leader give way 0.47 s after it had got its group back, with no
link cut. The cause is again inferred, and a script shows only that it is possible. Answers count for three rounds, so the leader before it still had some that the new one had not had time to get.
Now nobody gives way in its first three rounds. A new decision leader that really is cut off stays half a second longer.

## Before the policy: a leader that is starved of CPU

This is now one case of the policy, which also sees short waits for a core.

**Problem.** A leader that is dead, cut off or on a slow disk is replaced. One that runs only in snatches was not: it is
never silent for long enough, and its whole group goes at its pace. On nine virtual machines, one that lost half its cores
to its host [made 540,000 and 917,000 buyers give up](runs/many-machines.md#bad-runs). Then an independent check ran every leader for
10 ms at a time, with pauses of 50 to 350 ms. No answer was wrong, but for 7.1 s nothing could commit to all 50 shards.

**Options** (the first two argued, not built).

1. *Followers time their leader.* An overloaded leader looks the same to them, and an election then does harm.
2. *The kernel's count of time spent waiting for a core.* It sees fine-grained starvation too. But where 162 nodes share
   32 cores, leaders wait far more than their idle followers, so we expected groups to move at every peak.
3. *The node counts how late its own ticks come.* Chosen. It hands over once it has lost 0.8 s more than it has had.

**What it took.** The longest gap is from three rounds of that check.

| draft | what happened |
|---|---|
| Hand over only to a follower that has been well for 30 s (not kept in the history) | Two rounds passed. In the third both followers had been starved before, and the gap was 8.4 s. |
| To any follower that is not starved now (`1bc1dce`) | 1.9 s. But on a shape of 60 nodes there were 23 to 28 handovers in a benchmark, those that we dated all in its audit: long scans make late ticks too. |
| The node's own CPU time counts as time that it has had (`415313a`) | No handover there, nor in three full runs at peak. A review then showed that starved followers pinned a leader whose disk had stalled, and that a group changed leader 18 times in 30 s if leading was itself the cause, as under a quota. |
| Starved ranks above unfit, and a node that recovers as soon as it follows stays the next time | This is what is there: 2.7 s. At most three handovers in those 30 s, in the simulator. In `b014da4` a handover that was lost counted too, and those 30 s were counted in ticks, so a review kept a starved leader for 156 s. |

A follower calls itself starved at half the leader's threshold, so nobody moves when a whole machine is. One pause counts
for at most 0.2 s, however long it was.

**Wrong guess.** That a script with pauses of 200 ms tested the handover. An idle leader sends a heartbeat every three
ticks, so it was simply deposed. The new script for a busy leader failed for that reason, and was moved to 120 ms before it was committed. The others now use 120 ms too, and a planted bug shows that they bite.

**What is left.** Pauses of under 50 ms go unseen, however many there are, and so does a CPU that is merely slow. We do
not know whether the bad runs above would have been seen: they were not repeated. `ledgerline drain` is the remedy.
