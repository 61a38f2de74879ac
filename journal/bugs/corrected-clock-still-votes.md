# Clocks that were wrong in turn made a majority

**Found by** an independent record of clients' calls.

**How it showed.** One clock was put right, and another went 4 h fast 20 ms later. The calendar took the false date, pins expired, and a cart lapsed.

**Cause.** A reading counts for up to 2 s, so readings of different instants were counted together.

**Fix.** A clock that jumps ahead of the listener's is counted as it was before, for those 2 s. The upper bound on the date follows it at once, since it may be the listener that has slept.

**Cost.** When most clocks step ahead together, commits may go undated, and new timers wait, for 2 s.

**Test.** `timers::clocks_that_are_fast_in_turn_lapse_no_cart`.

**A node whose own clock jumps** has nothing to doubt the next readings by. After a first jump it counts only the answers to later questions, which [closed that](crossing-reading-lapses-a-cart.md). But a second jump within 2 s is no waking, so that
a clock which keeps jumping cannot deafen its node. A sweep in the simulator showed what that left: with turns of 0.13 to 0.7 s, 20 of 60 scenes had a coordinator date its ids four hours ahead. None did with turns of 1.1 s or more.

So for 2 s after such a jump, neither the node's own clock nor an answer to an earlier question can move its date ahead. They still raise the later bound. That costs a node that is really suspended twice within 2 s those 2 s, if the others are too few without it.
The test is `wrong_in_turn` in the simulator. This part was not staged on real processes.

**What failed.** Doubting every jump left sales undated after a suspension, when a stale reading is followed by a true one. Excusing jumps up to the upper bound let the bug back in, since one fast clock raises that.
