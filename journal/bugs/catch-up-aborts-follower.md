# A follower that caught up aborted

After a long absence and one late flush, a follower's memtable passed 4 GiB and the node aborted. The cause, the fix and the tests are those of
[the follower that overran its memory](catch-up-overruns-memory.md).

That page also says what an independent check tried.
