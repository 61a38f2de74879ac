# A replay sends a thief's commits again

**What you would see.** After a restore, `send` refuses the lines of `undone.jsonl` in which a stolen token set a timer, and takes its others.

**What to do.** Pick out the thief's commits before you replay.

**Open.** The log [names a token only where it sets a timer](replay-sets-a-thiefs-timer.md).

**Expected to fail:** `tests/test_revoked_timers.py::test_a_replay_holds_back_a_thiefs_other_commits_too`.
