# Buyers gave up long after a pause at the peak

**This is open.** It has given no wrong answer.

**How it shows.** In run 33 of [the check of the promises](../runs/fault-tests.md#the-check-of-the-promises-on-6f9ad01), every node was paused at the full peak, on one machine. About 4,700 of the background load's buyers gave up 17 to 24 s afterwards, which fails `resumes`.
The pause came 5.5 s after a restart of every node, so there was a backlog already. It was seen once. At half the peak the same fault passed.

**Cause.** It has not been found. The recorder's own checkouts took under 0.2 s meanwhile, so those buyers may have been waiting in the load generator. That has not been shown.

**Tried.** Nothing. It was found after the last fixes.

**Expected to fail:** `test_recorder[buyers-give-up-after-a-pause]`, in `tests/test_known_issues.py`. It has the pause alone, so it may well pass.
