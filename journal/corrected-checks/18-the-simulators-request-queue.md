# The simulator's request queue

On slow machines, the simulator's model of the server's request queue was a stale copy. It gave a turn 4,096 requests, though `b5eb0ff` had cut the
server to 1,024, and it let resolves queue without bound and without ageing, which the server cannot do. It now has the server's numbers and rules.
An independent review, from the code and by running eight seeds, agreed that the old model was wrong, and approved the change on condition that this is said:

**The new model is lighter on the node's thread, and `rush` seed 812000000273 passes because of this change as well as [the fix](../forwarding.md).** Of the 133 hardest runs,
the old model had 22 late without the fix and 6 with it. The new one has 12 without, and none with. It still catches the defect: without the fix, seven
seeds of `regressions.txt` are late, by 1 to 21 s (30716, 900555, 812000000273, 812000000529, 5000000900510, 5000000900939 and 5000000902505).

The same review covered three more changes.

- Links of unequal length only add to the test, and stay within the old maximum. But half of the old regression seeds now take another course.
- A run that is late goes on. The verdict at the deadline is the same, and more is checked afterwards.
- Each seed in `regressions.txt` names its stories, and none has lost one. `storm` 735000101882, which no test ran before, is listed as late: it must
  recover within 15 s of the deadline, with a clean history. That loosens nothing, but it is an open breach of the five seconds.
