# Clocks that were wrong in turn made a majority

**Found by** an independent record of clients' calls.

**How it showed.** One clock was put right, and another went 4 h fast 20 ms later. The calendar took the false date, pins expired, and a cart lapsed.

**Cause.** A reading counts for up to 2 s, so readings of different instants were counted together.

**Fix.** A clock that jumps ahead of the listener's is counted as it was before, for those 2 s. The upper bound on the date follows it at once, since it may be the listener that has slept.

**Cost.** When most clocks step ahead together, commits may go undated, and new timers wait, for 2 s.

**Test.** `timers::clocks_that_are_fast_in_turn_lapse_no_cart`.

**What remains.** A node whose own clock jumps forgets all that it has heard, and so has nothing to doubt the next readings by. A wrong one that is on the wire at that instant still counts there.

**What failed.** Doubting every jump left sales undated after a suspension, when a stale reading is followed by a true one. Excusing jumps up to the upper bound let the bug back in, since one fast clock raises that.
