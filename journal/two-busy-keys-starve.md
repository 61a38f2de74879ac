# A transaction that needs two busy keys starves

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A transaction that needs two busy keys of one shard gets `busy` for as long as both stay busy.

**Cause.** A branch gives up its place for one key in order to wait for another.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/two-busy-keys-starve.py`.
