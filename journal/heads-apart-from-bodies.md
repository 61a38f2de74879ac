# Heads apart from bodies

**The problem.** With groups of twelve, c05bddb9 did not carry the peak on one machine. Its coordinators' cores were full, mostly with followers' work.
Each of eleven followers unpacked every entry whole, and often twice: once to find its newest timestamp for the catalog, and once to apply it.
Six sevenths of those bytes are the branches' bodies, which a follower only lists in its feeds, and nearly always drops unread.

## The design

An entry has a main part and an *annex*, packed apart and under one checksum. A commit's record is its *head*: the id, the outcome, and each branch's shard, hash and length.
The bodies lie end to end in the annex. A feed keeps the packed annex, and the first takeover, checkpoint or digest that needs a body unpacks it, once for all the feeds.
Every member still logs every body, so nothing changes about what is synced where. It needs cluster version 18, and entries of either form can follow each other.

| choice | instead of | why |
|---|---|---|
| A follower decodes each head | Sums for each shard in the entry's header | A record whose id expires on its way to the log takes no effect, which a header that was written earlier cannot know. Its bodies are still in the annex, so they must be passed over: the planted `expired-bodies-not-passed`. |
| The newest timestamp is found in the heads | A copy of it in the header | A second place for one fact. Not measured. |
| A page of a feed ends after 4 ms of work | Ending only when it is full | One shard's bodies are spread over every entry, so a page of 512 KiB could have unpacked all 48 MiB of the feeds in one turn. |
| A checkpoint that cannot wait unpacks over several turns | Unpacking as it encodes | The same. |
| Unpacked bytes replace the packed ones | Keeping both | A feed then holds no more than it did. |

These were decided by argument. No rule of the protocol changed, so there is no new model. `testing/sim/tests/scripted/heads.rs` has the stories, and three mistakes are planted.

Two things were wrong at first. The script of the expired id voided an abort, which has no bodies, so its planted mistake survived. And the guess that the feeds' limit bounds what a takeover unpacks was false: [a reader found](bugs/hung-shard-fills-coordinators.md) that it took 5.5 s after a long hang.

## What it gains

`workloads/peak.toml --shape brambleway --accounts 3000000 --time-scale 0.4`, on 32 cores that ran nothing else, in turns. The baseline is `528dc5b6`.
*Cores* gives the local cluster's coordinators twelve of the nodes' 24 cores, in place of nine. That is a setting of the benchmark, and no gain of the product.
Waits are in ms, and a p99 is the worse of winners' and losers'. All twelve audits were clean. In the first round the host took 3 to 14% of the cores.

| | median | p99 | gave up | servers' µs | KB a checkout |
|---|--:|--:|--:|--:|--:|
| Baseline | 735, 189, 126 | infinite, 961, 565 | 141,902, 0, 0 | 199, 187, 191 | 10.2, 11.6, 11.5 |
| Cores alone | 569, 81, 160 | infinite, 303, 4,026 | 163,321, 0, 0 | 203, 239, 226 | 9.4, 11.4, 10.3 |
| Heads alone | 221, 84, 490 | 4,386, 338, infinite | 0, 0, 33,064 | 192, 195, 196 | 10.3, 11.1, 9.9 |
| Both | 109, 72, 61 | 2,910, 591, 198 | 0, 0, 0 | 222, 238, 237 | 10.4, 11.1, 11.3 |

**Neither gain is shown by itself**, since the ranges overlap. Together they put every median below the baseline's best. The runs with twelve cores always came second, which may have cost them.

The guess that heads would save CPU was wrong, or is hidden: a cluster spends what it is given on smaller batches. With both, the coordinators used 10.8 of their twelve cores and the stores 10.4 of theirs, while twenty of the stores' threads waited for one.
The two bad runs on a quiet host had the slowest syncs, of 115 and 148 ms at the p99. The logs still take 730 MB/s.

A flat profile of four followers, at a third of the peak on a busy machine, has no function of ours above 2% of their time. The kernel has over a third, and unpacking heads about 2%.
So what is left is in [the bytes](fewer-bytes-in-the-decision-logs.md), and in the number of messages and syncs.

## What fills next

The same shortened peak on `f298a201`, in four settings that took turns. `brambleway` has four decision groups, and opens them all at the peak. The host took 2 to 6% in three of the first six runs, and nothing in the last six.

| decision groups | generator's cores | median | p99 | servers' µs | syncs a second |
|--:|--:|--:|--:|--:|--:|
| 4 | 8 | 240, 68, 145 | 1,225, 498, 3,925 | 228, 234, 221 | 6,600, 10,100, 6,400 |
| 4 | 4 | 102, 66, 64 | 906, 404, 248 | 224, 238, 236 | 7,700, 10,400, 10,600 |
| 2 | 8 | 349, 67, 46 | 1,110, 456, 261 | 180, 184, 188 | 4,900, 6,300, 8,400 |
| 2 | 4 | 67, 44, 42 | 579, 197, 156 | 184, 188, 187 | 6,500, 8,500, 8,800 |

Two buyers gave up in one run with two groups, and every audit was clean. **Two groups take a fifth less CPU than four**, and the stores then queue about half as much. But each of their leaders takes two cores, and in the run with a median of 349 the wait was ahead of the log, on a quiet host with quick syncs.
So a lighter leader, with which two groups are enough, should come before more groups do on one machine. That is an inference: no leader's thread was profiled.

The generator uses two of its eight cores. With four, the waits were lower in all six pairs, though the ranges overlap. The default stays, because [under overload](fencing-the-generator.md) it needs more, and that was not measured.
