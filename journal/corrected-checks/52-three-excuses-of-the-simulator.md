# Three excuses of the simulator, looked at again

| excuse | verdict |
|---|---|
| [A shard whose merges are far behind is not idle](29-a-shard-that-waited-for-a-merge.md) | The check of idleness was wrong, since the shard is working. But it had met a real shortfall, which nothing else showed. That is now [an expected failure](../bugs/writes-wait-for-copies-and-merges.md). |
| [A shard with a fetch under way is not idle](27-a-shard-that-waits-for-the-disk-is-not-idle.md) | The old check was wrong. It is there to find requests that wait for nothing, and was written before a shard could wait for a read. To pass it, a shard would have to read on its own thread again, or refuse what it can serve. In a run without fetches it is the same check. The five seconds are demanded of `cold` runs with no such excuse. |
| [After the five seconds, a broken leader may hand over](23-two-false-alarms.md) | The old check was wrong. It forbade any handover in the sixth second, but the simulator draws a disk's delay from a range, and some delay is always at the policy's margin. In a script, a leader with 115 ms gave way after 4.3 s, one with 120 ms never, and one with 125 ms after 6.1 s. The commits that met those handovers took 380 and 269 ms. That script is now `whenever_a_shards_leader_gives_way_for_its_slow_disk_no_commit_is_late`, which demands that every commit is logged within 2 s, for 12 s. |

An independent check agreed with all three, given the new expected failure for merges and the new script for the handover. It noted that the handover is still one excuse more than there once was.
