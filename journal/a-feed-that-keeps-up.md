# A feed that keeps up, and what an archive costs

**The problem.** At 81,000 checkouts a second the feed was 26 s behind, against a goal of one. One pair of runs also said that an archive adds 43% to the p99, and 15% to the CPU.

## The roofline

A consumer has 12.3 µs for each transaction, in each of its stages. A profile at 48,000 a second gave these costs, roughly:

| stage | µs | of which |
|---|---|---|
| Replicas' lanes unpack and extract | 5 | Much was done several times. |
| The coordinator merges and encodes | 7 | A whole page existed as values, and then as messages. An API thread encoded and freed those. |
| `changes` decodes, and prints JSON | 5.3 | A third is for checking and escaping text. |

So no stage lacked CPU, and the client alone would allow 190,000 a second. The time went in waiting. Each page of 2 MiB asked the catalog, then every leader, then waited for
each idle group's watermark, which comes every 20 ms at most. It fetched from one group at a time, and threw away what did not fit.

## The change

- A coordinator keeps a consumer's *backlog* for 3 s, under its cursor, so that HTTP gains too. While that has a page, the next needs no watermark.
- The groups are fetched side by side, a megabyte at a time.
- Each transaction is encoded as it is merged, off the API's threads.
- A core thread copies only those entries' handles that the reader has not passed.
- The Rust client begins with the coordinator that follows the busy groups, not the one that leads the first.

These were measured only together. Not built: pushing the log to the feed's coordinator, which needs a new message; and encoding on several threads, since the client would then be the limit.

## Measured

`testing/drills/archive.py BINARY plain archive feed --seconds 7`, with `brambleway` on one 32-core AMD EPYC guest, in the order run. Every audit passed.
The last column says for how long the guest's cores waited for the host during the row. The archiver's code is the same in both builds.

| feed | its lag: median, p99 | sales' p99: plain, archive, feed | cores: plain, archive, feed | the archive was | waited |
|---|---|---|---|---|---|
| old | timed out | 2,541 and 2,404 ms | 19.6, 16.7 | on the nodes' disk | 827 s |
| new | 1.07 s, 4.03 s | 3,145, 1,012 and 925 ms | 17.0, 17.9, 16.2 | in memory | 828 s |
| old | 14.0 s, 24.2 s | 660, 379 and 27.4 ms | 16.2, 16.0, 15.6 | on the nodes' disk | 320 s |
| new | 0.22 s, 0.28 s | 28.4, 33.1 and 26.4 ms | 15.2, 15.4, 15.9 | in memory | 0.9 s |
| old | 13.9 s, 24.5 s | 27.5, 30.7 and 25.9 ms | 14.8, 15.2, 15.7 | on the nodes' disk | 1.0 s |
| new | 0.23 s, 0.28 s | 28.0, 48.5 and 28.0 ms | 15.6, 16.1, 16.3 | in memory | 5.2 s |

In the three quiet rows an archive adds 1% to 3% to the CPU, and 16%, 12% and 73% to the p99. **So the p99's goal of 15% has not been shown.**
A feed costs 140 MB/s of writes, since every replica then keeps its log.

## Wrong guesses

- That the archiver's large syncs hold up the logs. The archive in memory did no better.
- That replicas write trails for it. The nodes wrote no more than without one.
- That a backlog's short last page could go out as it is. Its `through` was then below `latest` though nothing more had committed, which a test caught. Such a backlog is now extended first. The table is from before that.

Two suspects are left for the p99, and neither has been tried. A decision group's checkpoint waits for the archiver's hold, so its log needs more segments, which a new cluster must first fill.
And the first base uses up the widely spread first checkpoint of each replica that lends. Both would pass after the first seconds, so a longer run should tell.

**A consumer that changes coordinator for each page** has no backlog. If it wanted few commits, each page still fetched by bytes alone, and seed 1000018 of `split` found its feed standing.
The fetch now also ends by the count. For a short while the simulator's consumer kept its backlog, which eased that workload; it is as it was again.
