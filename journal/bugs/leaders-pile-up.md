# Several decision groups ended up led by one coordinator

**What a user saw.** On hosts of uneven speed, a few coordinators led most of the decision groups, for up to eight minutes, and the cluster carried less than its size allows. No answer was wrong.

**Seen** twice on [54 machines](../where-the-time-goes.md), with eleven groups, after overload. One coordinator led four groups, and then one led five. The hottest shard also moved to a machine of two cores that led two others.

**Cause.** A node's own work is taken out of what it measures, so the best machine looks as good with five groups as with none. Each group chose by itself, and took whichever follower had answered first.
Nothing but the preferred leader's return undid a pile. A store node knew nothing of its neighbours on the machine.

**Fix** (`crates/node/src/placement/precedence.rs`).

| change | why |
|---|---|
| A follower reports the decision groups that it leads or rests from, and its machine's idle time | Store nodes share no connection with their neighbours, and `/proc/stat` also shows other programs. |
| Of the followers that outdo it, a leader picks the least burdened. Ties go by the group's number | Several groups choose at one moment. The first draft went by the group's order, and ten groups that left ten machines together all went to one of two. |
| A node counts the groups that it has just sent to an heir | The first draft did not. Two groups that left one machine together went to the same heir, and the first script failed with a pile of three. |
| Each group that an heir leads beyond its leader's counts as 20 ms of delay | A leader that is only a little slow then stays. The figure is a guess. |
| After 6 s, a stand-in passes a group to a follower that leads two fewer. A busy one also leaves a full machine for one with the time that it needs | This undoes a pile that could not be avoided. The heir goes through the preferred leader's probation. A draft that moved one group at a time needed 24 s for a pile of ten. |

A rest counts as a group so that a node which fails only under a leader's traffic is tried once, and then only for ever higher piles. To exclude resting nodes would have kept the pile, since after an overload nearly all rest.

**Limits.** It needs cluster version 18. The idle time is the whole machine's, so a container's quota does not show. If one follower is less burdened than all others, machines that choose at one moment all pick it, and the pile lasts for 8 s.
It has been seen to work only in the simulator, whose machines report their idle time and are no slower for it. What it adds to the ceiling on many machines is unmeasured.

**Tests.** The four scripts in `piles.rs`, and the planted `heirs-load-unseen` and `piles-stay`.
