# A gentle archiver

**The problem.** At the full peak, two quiet pairs of runs said that a continuous archive adds 8% and 20% to the p99, against a goal of 15%. The syncs' p99 went from 6 to 8 ms to 10 to 12 ms.
The archive was in a directory on the nodes' disk, and every 0.4 s it handed that disk a segment of 19 MB at once.

[An earlier try](runs/archives-at-the-full-peak.md) wrote a megabyte at a time, with no pauses, and seemed to gain nothing. It went by the sales' p99 on a shared machine, which hides so small an effect.

## The disk by itself

One process synced 32 KiB every 2 ms. Another wrote 19 MB every 0.4 s, in each of these ways in turn, 25 times. The disk had other work too. Each row is of about 3,000 syncs, in ms.

| the segment is written | median | p99 | p99.7 |
|---|--:|--:|--:|
| not at all | 0.5 | 6.3 | 8.7 |
| whole, as before | 0.5 | 10.0 | 18.3 |
| in pieces of 256 KiB, each awaited | 0.5 | 7.5 | 11.2 |
| in such pieces, spread over 0.2 s | 0.5 | 6.2 | 11.2 |

## The decision

A file goes to a directory at 256 KiB every 2 ms, or faster if it would otherwise take over 0.15 s. A device that is slower to answer gets up to a megabyte at a time. S3 is written as before.
The price is that the archive is up to 0.15 s further behind, and that a base is written at 130 MB/s for each of the four groups that are copied at once.

Not built: resting after a slow piece, as the nodes' merges do. An archiver that falls behind makes every replica write the log again as a trail, which is five times the bytes.

## On a cluster

These are at 0.6 of the peak, with six decision groups and 14 shards on 16 cores, for 8 s each and in turns. Every audit passed, and nobody gave up.
Builds shared the disk and the host, and the p99 follows the host's share, in brackets. **So they show neither a cost nor a gain.**

| | the sales' p99, ms | the archiver's cores | the busiest leader's thread | its API threads |
|---|---|---|---|---|
| no archive | 13.5 (1%), 25.2 (3%), 36.8 (9%) | | 54, 56, 55% | 29, 31, 31% |
| whole files | 16.2 (2%), 34.4 (11%), 32.0 (8%) | 0.12, 0.13, 0.13 | 52, 55, 55% | 30, 33, 33% |
| spread | 20.7 (2%), 20.2 (1%), 22.3 (2%) | 0.07, 0.07, 0.07 | 54, 56, 54% | 31, 33, 31% |

Serving the archiver costs the leaders nothing that shows. It reads from each group's last member, whose API threads took one or two percent of a core more.

In one further run the two archivers took turns, seven times for 2 s each, beside that small writer. Its syncs had a p99 of 4.0 ms with whole files and 3.5 ms with spread ones, and a p99.7 of 5.9 and 4.6 ms.
Single turns had p99s from 2.5 to 4.5 ms, and from 1.7 to 5.5 ms. So that is no proof either, and the full peak has yet to be measured.
