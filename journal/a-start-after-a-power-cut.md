# A start after a power cut

**Problem.** In [run 33 of the recorder](runs/promises-after-the-jam.md#the-waits), 162 nodes on one disk took 3.8 s to start after a power cut, and outcomes 6.0 s. Later in that run they took 4.6 s. After a mere kill, earlier in it, they had taken 1.7 s.

**Wrong guess.** We suspected the slow freeing of files, and the turns that flushes take. But `2e0bedf7` has neither, and on one disk image its last node started after 2.70 s, against 2.64 for `a1c49abf`.

## The time line

The recorder's layout made 3.3 million sales on a loop device in memory. That left 3.1 GB of logs and 3.3 GB of tables. For each column the nodes lost their witnesses and the file system's cache, and were started on 16 quiet cores, with no load.
A cell is the second at which the last one got that far, in one run. [A patch](a-start-after-a-power-cut.patch) has the variants and the extra lines of log.

| filling the page cache | at full speed | not at all | as a flush does | with longer rests |
|---|--:|--:|--:|--:|
| Its process begins to read its logs | 0.52 | 0.52 | 0.44 | 0.47 |
| A store node has read its log | 1.66 | 1.27 | 1.28 | 1.32 |
| and opened its table | 1.83 | 1.30 | 1.31 | 1.36 |
| A coordinator has done both | 2.14 | 1.51 | 1.67 | 1.58 |
| A shard has a leader | 2.27 | 1.44 | 1.58 | 1.51 |
| A coordinator has applied its logs | 2.63 | 1.85 | 2.04 | 1.95 |
| A decision group has held its roll call | 2.65 | 1.95 | 2.10 | 2.06 |
| A shard has taken over | 2.71 | 2.00 | 2.20 | 2.13 |
| The tables are in the cache | 2.59 | | 2.78 | 3.08 |

**The roofline** is the device, which gave 2.0 to 3.0 GB a second while ten cores stood idle. The logs alone take it about 1.3 s. All that follows them takes 0.5 s, most of it on the coordinators' own threads.

**Cause.** Each node filled the page cache as soon as it had read its own log. Store nodes have short logs, so 150 of them were reading their tables, with the system's read-ahead, while the coordinators still read their logs 256 KiB at a time.
So the start waited for nearly all the tables too, and grew with the data, up to a gigabyte for each replica. Logs do not grow with it.

**Decision.** The cache is filled a piece at a time, with no read-ahead, and with the rests that a flush takes when it meets a queue (`crates/server/src/disk/warm.rs`).
That begins only after as long again as the node's own logs took, which is a moment on a disk of its own.

| option | verdict |
|---|---|
| Do not fill the cache | 0.2 s sooner, but [a cold leader](a-cold-leader.md) would then meet the backlog. |
| Rest for 50 times whatever a piece takes beyond 1 ms | 0.07 s sooner. By calculation, an idle network disk would then give only a few megabytes a second. |
| Skip a log's files that are only waiting to be reused | Not built. One page would have to vouch for its file, and a damaged log could then pass for a short one. |

The time line also showed that [a slow start used up the listening for forgotten nodes](bugs/slow-start-skips-the-listening.md). With that mended, ids from before the start are answered 1.5 s after their leader has read its logs.

## Each change by itself

Seconds until the last node had started, on that image, with the builds in turns:

| change | without | with |
|---|---|---|
| Pieces and rests | 2.31, 2.35, 2.41 | 1.80, 2.05, 1.82 |
| The delay, on top of those | 2.00, 1.94, 1.76 | 1.57, 1.67, 1.62 |

## Under load: within five seconds, but not by much

The recorder paused, killed and cut the power of every node, at `RATE=0.52` on 16 quiet cores, with its disk in memory. These are all its runs, and the seconds after the cut. None gave a wrong answer.

| nodes | [its clients' weight](corrected-checks/clients-with-one-threads-share.md) | all nodes answered | longest wait for an outcome or a key | verdict |
|---|--:|---|---|---|
| With pieces and rests | 1 | 3.2 | **5.9** | Failed |
| The same | 9 | 2.3 | 4.7 | Passed |
| With the delay too | 9 | 2.2, 2.0, 1.9 | 4.8, 4.3, 4.6 | Passed |

About 2 s of that is the logs, and 1.5 s the listening. The earlier nodes were not run with the greater weight, and nothing was run at the full peak, where the logs are larger.
To count some of the reading as listening would save up to 0.9 s. But a node that is starting too has logs of its own to read, and a wrong answer is worse than a late one.
