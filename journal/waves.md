# Waves

**Problem.** A write to a sleeping shard costs its coordinator about 20 µs, most of it in waking the
other core, so messages go in rounds. But the votes of one round came back just after it, and the later
branches then waited a whole period: 6.1 ms at the median, of a checkout's 16.

**Decision.** Two kinds of wave take turns, one for first branches and reads and one for the rest. The
votes arrive during the first one's rest. That took the wait for the later votes to 2.3 ms, and the median
from 16 to 11 ms, though the period also went from 5 to 3.5 ms.

**Options.** One run on a quiet host, with throwaway switches changed every three seconds, so that all met
the same conditions. Each p99 is the median of four seconds.

| | p50, ms | p99 | shard leaders' cores | decision leaders' threads |
|---|--:|--:|--:|--:|
| 70 µs of rest for each peer (kept) | 10.8 | 42 | 8.8 | 3.4 |
| 50 µs | 10.1 | 41 | 9.4 | 3.7 |
| 100 µs | 12.3 | 47 | 7.9 | 3.1 |
| one decision entry under way, not three | 10.6 | 43 | 8.8 | 3.4 |
| all branches at once, with no early validation | 11.0 | 45 | 9.3 | 3.4 |
| no cores set aside for coordinators | 11.6 | 51 | 8.7 | 3.5 |

Three entries stay because [a real network](real-networks.md) needs them. Early validation now costs
nothing on one machine.

**What went.** All of [the pacing of syncs](sync-pacing.md): rests, the partner follower, and the guess at
how far the followers are. With shards syncing twelve times a second, the partner saved 0.3 cores, and a
rest between turns saved 0.5 to 1 for about 1 ms of median. `4da6172` is a commit that still has it.
