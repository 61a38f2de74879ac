# Healing

## The problem

A destroyed machine left its groups a member short until an operator rebuilt that very node. A second loss in the meantime stopped them.
With hundreds of machines, some are always dead. No host could be removed either.

## How a member changes hands

| option | verdict |
|---|---|
| Raft's own changes of membership, with a learner | It copies before it moves. But the membership is then in the log, and an old disk has an old log, so it would ask the wrong members for its floor. Marks, generations and rejoining are all by member. Not built. |
| Start a spare under the dead node's name | Nothing stops the former holder, which may only be cut off. Two nodes would vote as one member. |
| The members stay, and the layout says who holds each, since which version: its *tenure* | Chosen. To the group, a newcomer is a member that has lost its disk, which it could mend already. |

[Three rules](../crates/replica/src/rollback/tenures.rs) make any move safe, so the planner decides only what is wise. The price is that a move shuts the former holder out
*before* the copy. That [lost a sale](bugs/move-drops-the-second-copy.md), so a newcomer can now [inherit the former holder's files](bequests.md).

## Who decides

The catalog's leader asks each node for a report once a second. The planner is a pure function of those and the layout, and whatever a change must remember is in the layout.

- A replica is silent only if no other member hears it either. So a node that is cut off from the coordinators alone stays.
- Rounds are counted rather than timed, so a leader that was paused blames nobody. A new leader counts from zero.
- It waits 30 s, which a process's restart does not take and a machine's reboot may. A needless move costs a copy.
- A member moves only while its group has a sound majority without it. Otherwise the silent holder may be its best hope.
- A former holder's files stay until its successor has everything and the group reports no loss.

## What we had wrong

- **A newcomer's answer could help to lower a floor.** The design argued that it counts like any other once it has a floor. Of five, one move and two old disks then lose a commit.
  100,000 random walks of the model missed that. A search that begins just after a move found it.
- **A store node was known by its number.** Once it was reused for another shard, a coordinator with a stale layout read a sold seat as free. Messages to and from shards now name the shard.
- **Reports of a second ago were good enough.** A disk that is harmed just before a move can leave its group waiting. The planner now needs answers from the last 0.3 s, which narrows that window and cannot close it.
- **A leader could be moved like any member.** That cost an election. A leaving node now hands over first.
- **A group had to be serving.** The heir of a split serves only after a handover that needs all of its members, so its lost node was never replaced.
- **A node's own report showed that its replica was there.** A newcomer that could not reach its group would have kept its place for ever.

## Evidence

**The model** ([results](../testing/models/old-disks.txt)) holds in every state of three cases with a move, the largest of 7.9 million states, and in 30,000 walks each for three, five and six members.
Three wrong rules break it. Its former holders stop at once. The full searches of five members, and of two moves, were stopped unfinished.

**The `heal` story** moves members all through a storm, with a wait of 1.5 to 3 s, and then destroys two nodes. Three of its first 81 runs failed because the story checked
the whole history of a group that rightly waited. One of the next 81 found the leader's move. The 269 after that passed. Later it found that a released replica kept its trail.
With that fixed, 337 more passed. In 4 of those, and 3 of the 269, a move and other faults left a group waiting with too few good disks.
All ten planted bugs were caught, each switched on alone in one scratch build.

**A thousand simulated nodes** lost a zone of 334. With a wait of 1.5 s, and so of 30 s before a zone is doubled up, every group was whole after 32.2 s. That is one run, idle and nearly empty.

**Real processes** ([the drill](../testing/drills/heal.py)): seven hosts with TLS, on six cores of a busy machine, built with assertions. A store host was destroyed, then a coordinator's, and a running host was removed.

| cluster and load | checkouts a second | whole after | removed in | p99 of each 10 s | of those with copies |
|---|---|---|---|---|---|
| this build's | 5,000 | 33.1 s, 32.8 s | 5.7 s | 19 to 107 ms | 47, 72, 67 ms |
| f7c2f21's | 3,000 | 32.4 s, 32.8 s | 5.2 s | 18 to 121 ms | 22, 46, 35 ms |

Nobody gave up, and both audits passed. The noise hides what a copy costs. Neither the peak nor large tables were measured.

## Not built

- Giving a member back to a former holder with its files.
- Changing a group's size.
- A coordinator that gains a replica does not shrink the others' share of its memory until it restarts.
