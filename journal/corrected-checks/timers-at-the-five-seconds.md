# Two timers that the check of the five seconds took for late

## One that queued for room

`upgrade` 1000021 [failed on a timer](../bugs/timer-waits-for-room-beside-a-stopped-shard.md) that waited for its decision group's share of a shard's room. Tries that needed a stopped shard had filled it.

**The change.** If the run has shrunk that room, a branch that waits for it counts as queued behind the voted branches of its decision group on that shard (`recovery/tries.rs`).
It is then judged like one that queues for a key: it has five seconds of its own if one of those needs a stuck group, and 250 ms if not.

**Is it as strict?** With the real room, and in any run with no stuck group, nothing has changed. In the others a timer gains those five seconds, which one behind the same try's keys already had.
On unchanged nodes the seed fails without the change and passes with it.

## One that the last look fell upon

`upgrade` 5730633291284 [failed on a timer that was 3 ms old](../runs/a-last-look-explanations-and-flushes.md). The check's leftover questions had used up its time, so it looked at the keys only once.

**The change.** At that one look, a holder that no client sent may have the 250 ms that it would have had at the deadline, counted from when it took its keys. It must be gone by then. As at the deadline, every key must have been seen free after the new transaction had committed.

**Is it as strict?** A run that passed takes the same course. Any other holder, and any timer that is older, fails as before.
The seed has not failed since `e2313526`, since other changes have shifted it, and no script reaches this path. So the change is shown only by reading.

**Review,** from reading, by a model that did not write it. Both old demands were wrong, and each allowance is one that a like case already had. The first needs a shrunken room and a stuck group, and the second ends 250 ms after the timer took its keys.
Unlike the allowance at the deadline, the second does not ask whether the run is throttled, only whether the time is used up. It still has no test.
