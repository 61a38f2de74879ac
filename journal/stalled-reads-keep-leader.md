# A leader whose reads have stalled keeps its group

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A leader whose disk hangs on reads is not replaced, and whatever needs its disk fails.

**Cause.** A leader judges its disk only by its writes. The simulator's `cold` seeds 7306757, 276744907583 and 5276744908013 showed it on `714682b`.

**Tried.** A rough change that counts a long read as a stall passed the script. It has not been reviewed. Followers read nothing, so it may pass a group round for ever where every disk is slow.

**Expected to fail:** `testing/defects/stalled-reads-keep-leader.py`, and `known_issues::an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read`, in the simulator.
