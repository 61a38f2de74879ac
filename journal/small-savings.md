# Small savings in logs, feeds and tables

**Problem.** At the peak a checkout cost about 245 µs of CPU and 8 to 9 KB of writes, with a flat profile. Prototypes had promised 1 to 6% for each of four small changes.

**The runs.** One build had a switch for each change (`small-savings-switches.patch`). It ran `peak.toml` on `brambleway` with `--accounts 1000000 --time-scale 0.15`,
on 32 cores, three times in turns. All eleven groups were open, and every audit passed. Each row has one change to the coordinators and one to the stores, so that
their cores tell the two apart. The waits cannot be told apart that way.

| | coordinators' cores | stores' cores | µs | bytes | median, ms | p99 bought, ms |
|---|--:|--:|--:|--:|--:|--:|
| No change | 8.83, 8.41, 8.83 | 13.66, 13.04, 13.30 | 252, 240, 248 | 8,877, 8,889, 8,861 | 49, 40, 36 | 122, 97, 81 |
| Feeds indexed on demand; shards log every 250 ms | 8.63, 8.61, 8.82 | 12.96, 12.89, 12.74 | 241, 241, 241 | 8,945, 8,966, 8,980 | 36, 33, 30 | 92, 81, 72 |
| The leader's round put off; LZ4 for every run | 9.01, 8.86, 9.10 | 12.92, 12.94, 12.84 | 245, 244, 245 | 9,356, 9,337, 9,315 | 37, 39, 33 | 92, 95, 80 |

| change | alone | verdict |
|---|---|---|
| Shards log every 250 ms, not 80 | 1 to 5% of the stores' CPU, and probably the second row's shorter waits | Not used at the time, but [later](dozing.md). With it the script `cold::no_leader_moves_when_every_disk_is_slow_to_read` fails: when every disk's reads take three steps, the leader moves sixteen times. The cause was not found. A quiet log must also be sealed after 350 ms and not 100, or each batch takes two syncs, so a shard's marks would be durable later. |
| A feed is indexed when asked, and lags by at most 2,048 commits | Within the noise | Kept, with 1,024: at 2,048 the first inquiry into a long feed cost 2.3 times one into a short feed, and a test allows twice. It removes two operations on a tree for each branch and replica. A coordinator spends what it saves on smaller turns, so its cores cannot show that. |
| LZ4 in place of Zstandard for runs | 1 to 5% of the stores' CPU, for 5% more bytes | Dropped, since bytes miss their goal too. Raw blocks would write more still. |
| Zstandard only where a trial shows a gain (`small-savings-packing-by-trial.patch`) | Not timed | Dropped. It was built on the wrong guess that orders do not compress, though [they shrink by a quarter](where-the-bytes-go.md). It would help only with encrypted values. |
| The round that lets a leader count its own sync is put off for 1 ms, while followers are a majority without it (switch `c`) | 2 to 5% *more* of the coordinators' CPU | Dropped. It should halve a group's messages. Why it lost was not found; it sets a timer for each entry. |
| Entries go at once only to a majority (switch `m`, with fixed members) | Not measured: the runs' time ran out before its turn | Not built. Its prototype saved 4% on a small shape. A commit would wait for the slowest of three disks in place of the third of five. |

**Bytes were not cut.** An order is written to five decision logs, three shard logs and three runs. Reaching 6 KB needs both a value log and bodies on only three of the five.

**The index cache.** Since a host's nodes share its memory, a local `brambleway` replica has 64 MiB for indexes and filters, where it had 512. That costs nothing.
With 30 million accounts, after 10 s or more at about 12,000 checkouts a second, the fullest cache held 15.8 MB. It was a payments leader's, whose whole table was 160 MB.
