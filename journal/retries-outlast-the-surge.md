# Overload outlasts a surge of clients that retry

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** After a surge of clients that simply resend, sales stay low for 20 s or more, though the surge is over.

**Cause.** Coordinators go on working on requests whose callers have left. An answer to one attempt frees the places of all older ones in the admission window.

**Tried.** A rough change to both passed four runs of four, but failed eight existing tests, and recovery still took 15 s or more. Neither half was enough alone.

**Expected to fail:** `testing/defects/retries-outlast-the-surge.py`.
