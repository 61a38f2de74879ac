# A fresh lock at the deadline

An independent review of the change to `judge` in `bd27843`, by someone who wrote neither it nor the system.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| In a throttled run, a left-over id's fresh lock has 400 ms | Yes | **No**; tightened |

**The failure.** Seed 40791533767 on `fe81bdb` was healed at 2.325 s. A request that was sent before then sat in a clogged link
until 4.959 s, and the network's copy of it came at 7.317 s, 8 ms before the deadline. The demand, with its queue of 3, had not
yet asked about that id, which held no keys until then. The lock was 2 ms old when it was judged. Left to run, the attempt
committed unprompted and freed it after 35 ms. The promise is about locks in doubt, and this was not one. With only the test
changed, `fe81bdb` goes through the same trace up to the deadline and passes, with the tightening too.

**The tightening.** The excuse did not ask whether any such copy could have come, so it also covered an id that the system itself
kept starting again. It now ends 250 ms after the last message from before the healing, and a run without so late a message is judged
as it first was. The time is 250 ms, not 400: 100 because keys are dated by polls, and 150 for the attempt. In a scratch copy, a
write to every shard of a recovered cluster had freed its keys within 116 ms of being sent, 884 times in 887. The other three took
over 400 ms. In the two that were examined, a coordinator still took a shard's former leader for its leader. That is not excused.

No script reaches this excuse. The seed still does on `bd27843`, but will drift.

The script for a leader whose disk stays slow could not fail at first: at 400 ms the disk counted as stalled, and
the planted `slow-leader-stays` was missed. It now runs at 200 ms as well. An independent review found that stricter.
