# Former shards kept their threads

**Found by** an independent check of a box office under stress, on 372662da.

**How it showed.** Each shard that a node had ever held left 5 to 8 threads and an open witness. After 60 splits and merges a node had 485 threads, of 29 that are documented.

**Cause.** Nothing dropped a group's queues of disk jobs, or its witness.

**Fix.** A group's threads end when its directory is tidied, which already waits for its last job. A retired shard's witness is closed once its directory is deleted.

**Cost.** None. The witness's file stays until the next reboot, as after a restart, since it can still expose a disk that is put back.

**500 rounds** of splitting and merging, run once, left a cluster that restarted and sold. Between rounds 50 and 500 the most threads of any node, coordinators included, went from 29 to 41,
and the most memory from 48 to 110 MB. That growth was not traced. The layout gains three retired shards in each round, and the catalog logs it whole.

**Test.** `tests/test_ageing.py`, and `testing/defects/former-shards-keep-their-threads.py`.
