# A flood of `resolve` calls starves the oldest

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** While `resolve` calls arrive faster than a leader can log them, some get no outcome for 9 s or more. So did an id that had been turned away under overload.

**Cause.** The newest `resolve` goes first.

**Tried.** A rough change to the order passed the script. It has not been reviewed.

**Expected to fail:** `testing/defects/resolve-flood.py`.
