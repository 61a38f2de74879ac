# A replay never ends on a cold cache

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** While its page cache is under pressure, a shard's new leader never begins to serve if it must run a very large commit again.

**Cause.** A branch starts again at each cache miss, and keeps nothing that it has read.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/cold-replay-never-ends.py`.
