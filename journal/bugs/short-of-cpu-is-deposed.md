# A leader that is short of CPU can be deposed

**What you would see.** A leader that gets no core for over 250 ms is replaced, which holds up commits for under a second.

**What to do.** Leave cores to spare.

**This is open.** It costs under a second, and has given no wrong answer.

**How it shows.** A leader that gets no core for over 250 ms loses its group, though nothing else is wrong. One that is merely busy, or slow, [is excused](../a-late-leader.md).

**Cause.** It sends nothing meanwhile. To its followers that is the same as a leader that has been paused or cut off, which they must replace.

**Tried.** Only on paper, since the two demands contradict each other. `limping::a_leader_that_falls_silent_holds_up_a_commit_for_under_half_a_second` has the same history
as the test below for its first half second, and by then demands a successor. A longer lease would move the line without removing it, and would make every real failure cost as much more.
Heartbeats from another thread would wait for a core too, and would keep a leader whose own thread had hung. The lease already triples for a leader that has lately stumbled.

What can be promised is the cost: `starved::a_leader_that_is_deposed_for_want_of_a_core_costs_a_commit_under_a_second`, for each kind of group, five times running.

**Expected to fail:** `starved::a_leader_that_waits_half_a_second_for_a_core_stays`, in the simulator.

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
