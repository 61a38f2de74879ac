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
