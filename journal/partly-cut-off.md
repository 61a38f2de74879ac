# A leader that is partly cut off

This is now one case of [the placement policy](one-placement-policy.md), which keeps the rules found here.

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
