# Nodes start slowly at the peak

**What you would see.** After a power cut at the peak, with every node on one machine, outcomes can take 6 s from the restart, and 200,000 buyers can give up.

**What to do.** Keep asking: nothing is lost.

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** At the peak, with every node on one machine, nodes took up to 12 s to start, and outcomes 11.5 s after a power cut.

**Cause.** A node does not serve until it has read every file of each of its logs, past the page cache. That includes the files that are only waiting to be reused.

**Measured.** Thirty nodes, with eleven groups of five, were killed after 50 s at a tenth of the peak, and started together on four cores. They read 2.8 GB, nearly all of it logs, and the last was ready after 1.7 to 2.3 s.
The coordinators came last, with about 200 MB each. It took 5 s of CPU time, mostly to copy those bytes and to fault in the memory for them. The tables cost next to nothing.

A log goes round its files, so a replica has about 40 MB of them at any load. By calculation, the 210 replicas of a full cluster then read 8 GB or more, which is 5 s at the 1.6 GB/s seen here, and only half a second of 32 cores.
So on one machine a start waits for the one disk. With a disk for every few nodes, as in production, each has a hundred megabytes or two to read.

**Fixed in part.** A log that had grown while a checkpoint was late, or a peer was away, kept all its files for ever if the disk had room, and every later start read them. Spare files beyond twice the usual size are now removed:
`checkpoints::the_files_that_a_late_checkpoint_added_to_the_log_are_not_kept`. If checkpoints keep coming that late, files are made and removed again, which costs a decision group twice the writing for those.

A node also fills the page cache only after it has read its logs: `a_start_reads_its_logs_before_it_fills_the_page_cache`. That took a start of thirty nodes from 0.9 to 0.5 s.

**Not done.** To skip the files that are not needed would save perhaps half. But a file's first page would then have to vouch for the rest. If a disk lost that one write, the newest frames would go unread, and
a damaged log would pass for a short one. More frequent checkpoints would make the logs smaller, at a price in the peak's writing that we could not measure.

[Shards' inquiries could bury a backlog](inquiries-bury-an-overload.md), which may be why sales stayed low after a power cut. That is fixed too.
[A coordinator's work grew with the square of a backlog](short-pause-jams-commits.md), also when it applied its log again at a start. That is fixed as well.
With these fixes the recorder's power cut at the peak [passed once](../runs/fault-tests.md), on a quiet machine. In [the last whole check](../runs/fault-tests.md#the-check-of-the-promises-on-6f9ad01) it failed again: locks took 5.4 s to clear, a resend 5.2 s, and sales stayed under half for 7.1 s.
That run passed on `a5a4be66`, and [failed on `3af17e4b`](../runs/promises-after-the-jam.md#the-waits), where outcomes took 6.0 s.

To tell a slower build from chance, the power cut was then run alone, after 17 s of sales, with the two builds in turns. All six runs passed.

| | `3af17e4b` | `2e0bedf7` |
|---|--:|--:|
| Seconds without a commit | 7.3, 7.1, 6.8 | 6.7, 6.7, 5.6 |
| Buyers who gave up in the run | 38,063, 1, 8 | 69, 38, 5 |

So the later build was slower in each pair, by 0.3 to 1.2 s. Run 33 had eight times as much data, and a storm of faults just before its cut.

[A time line of the start](../a-start-after-a-power-cut.md) found the two builds equally slow on the same disk, and showed why more data took longer. That is fixed.
What remains is the reading of the logs, and then [1.5 s of listening](slow-start-skips-the-listening.md). With that fix, [run 33 still failed](../runs/promises-at-version-14.md#the-waits): the nodes started in 2.3 s, but outcomes again took 6.0 s.

**Where those six seconds go.** The first 2.3 are the reading of the logs, in which no node can reach another. The recorder counts them, though the promise does not. The groups then took up to 1.7 s to have leaders, against 0.1 in the time line on a disk in memory.
The simulator shows a cause for that: where syncs are slow, as on a disk that 162 nodes are reading, [a group's members took their generations one after another](seals-slow-a-recovery.md). That is fixed, but the recorder's run at the peak has not been repeated.
The listening overlaps the elections. The last two seconds are still not traced: they hold the roll calls, the shards' takeovers and the backlog of every client. The default groups of twelve read about as many logs as eleven groups of five, but each coordinator applies all the busy ones.

**Traced since,** [at a tenth of the peak](../listening-while-the-logs-are-read.md). Nodes now dial and listen while they read, which saves up to 1.5 s, and a default cluster has far fewer decision logs to read. With 30 nodes on eight cores, outcomes took 1.7 to 1.9 s.
With 162 nodes on three or four cores they still took 5 to 10 s, most of it while the coordinators applied their logs and rejoined. The recorder has not been run at the peak since.

**Expected to fail:** `test_recorder[slow-start-at-the-peak]`, in `tests/test_known_issues.py`.

**Checked.** An independent check read the removal of spare files, and found no fault. It killed a leader ten times among 2,125 large commits, with no damage or wrong read, but did not confirm that a file was removed in that run.

**With groups of twelve** and TLS, at 0.8 of the peak on 24 cores, [outcomes took 8.2 and 10.1 s](../runs/the-promises-on-twelve.md#what-failed-at-08-of-the-peak).
