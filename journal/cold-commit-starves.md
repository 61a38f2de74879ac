# A large commit starves on a cold cache

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** While the page cache is under pressure, a commit with thousands of conditions gets `busy` every time.

**Cause.** A branch starts again at each cache miss, and keeps nothing that it has read.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/cold-commit-starves.py`.
