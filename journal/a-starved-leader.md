# A leader that is starved of CPU

This is now one case of [the placement policy](one-placement-policy.md), which also sees short waits for a core.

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
