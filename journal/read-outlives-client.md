# A read goes on after its caller has left

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** A costly read runs until its timeout after its caller has gone, and holds up other long reads of that partition.

**Cause.** Nothing tells the shard that the caller has left, and deleted keys count towards no limit.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/read-outlives-client.py`.
