# Restores, backups, exports and an archive at the full peak

**The problem.** These had been shown only below the peak, or for a few seconds. And three pairs of runs had said that an archive adds [12, 16 and 73%](../a-feed-that-keeps-up.md) to the p99, against a goal of 15%.

## The full peak

`testing/drills/archive.py` with the nodes of `2e0bedf7`, and `brambleway` on one 32-core AMD EPYC guest with one disk. Each ran once, at 81,000 purchases a second, with a clean audit, and nobody gave up.

| run | result | sales' p99 | the host took |
|---|---|--:|--:|
| `restore --seconds 30` | 3 s of ramp and 30 s of the peak, 1,518 MB, were restored in 9.3 s. That is over three times as fast as they were written. | 143 ms | 2.3% |
| `backup --seconds 20 --accounts 5000000` | A decision leader, the first backup and a shard's leader were killed, each while a backup ran. The second took 2.3 s. Its restore equalled the cluster in all 6,859,385 rows. | 33 ms | 0.1% |
| `export --accounts 30000000 --seconds 60` | 30,016,604 accounts in 36 s, all of it during the sale. They summed to 0. | 27 ms | 0.0% |

The three turns of `plain archive --seconds 20` came first, while the host was busy, and say nothing about the p99.

| | without | with an archive |
|---|--:|--:|
| p99, ms | 6,034, 509, 151 | 5,418, 164, 216 |
| Gave up | 8, 0, 0 | 71, 0, 0 |
| Cores, with the archiver's | 19.0, 16.5, 17.7 | 18.0, 15.4, 16.9 |
| The host took | 16%, 28%, 6% | 28%, 7%, 5% |

## Which part of an archive costs what

[A throwaway patch](archives-at-the-full-peak-switches.patch) changed what the archiver does every two seconds of one run, so that a host's drift falls on all variants alike.
That was at 0.7 of the peak, with six decision groups and 14 shards, on 16 cores whose disk had other work. Each variant has twelve seconds. The p99 leaves out interactive buyers.

| the archiver | median, ms | a second's p99: least, median, most |
|---|--:|--:|
| has released its holds | 10.3 | 19, 25.7, 47 |
| only moves its holds, and asks for watermarks | 10.8 | 23, 28.8, 115 |
| also reads the log | 10.9 | 27, 28.5, 53 |
| also writes it, as it does today | 10.6 | 24, 26.5, 34 |
| writes it [a megabyte at a time](archives-at-the-full-peak-pieces.patch) | 10.9 | 23, 27.7, 33 |

So an archive adds about half a millisecond to the median. Its share of the p99 is 3 to 12%, which is about as much as the variants differ by chance.
A second such run, with eleven groups, overloaded those cores and showed nothing.

**A wrong guess.** The archiver hands the disk 19 MB at once, where the nodes take care never to give it more than 256 KB. We expected the logs' syncs to wait behind that.
But writing in pieces gained nothing, and neither did writing nothing. A finer measure [later showed the wait](../a-gentle-archiver.md).
