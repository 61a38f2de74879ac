# Overload outlasted a surge of clients that retry

**What you would see.** If the ordinary load is close to what the cluster can carry, turning away a crowd that simply resends takes the rest. Sales can then still be 16% low, 20 s after a surge.

**What to do.** Leave capacity to spare. Use one of [our clients](../../sdk/README.md), or back off between tries.

**This is fixed, except for a cluster with almost no capacity to spare.** It costs time, and has given no wrong answer.

**How it showed.** After a surge of clients that simply resend, sales stayed low for 20 s or more, though the surge was over.

**Cause.** Three things, each of which kept the cluster's useful work below the ordinary load, so that the crowd never left.

1. A client's window was only advice. Calls beyond it were decoded and queued until they had almost no time left, and were then begun.
2. An attempt whose deadline came while it stood in line at a busy shard was aborted. The shard did its work all the same, and the buyer came back at once
   with a new id. In one run there were three such aborts for each commit. They also counted as served, which widened the windows.
3. A crowd's calls arrive one in a packet, and the API's threads woke for each.

**Fix.**

1. On a [crowded](../../docs/api.md#grpc) node a window is a limit, and the excess is turned away before it is decoded (`crates/api/src/channel/window.rs`).
   A client that goes beyond its window is named half of it, which keeps its calls under the 400 ms after which every step sends them again.
2. An attempt whose shards are answering others, and that waits for no key, has one more second. The same id, sent again, finds its outcome.
3. While its calls are being turned away, a connection is served every 20 ms (`crates/api/src/limits/batched.rs`).
4. HTTP/1 has one call at a time on a connection, and is left to [admission](overload-is-noticed-late.md). HTTP/2 has 128, so a connection's commits and reads are held to a window too (`crates/api/src/channel/multiplexed.rs`).
   And a crowded node does not decode one that has waited 20 ms for a thread, since decoding a crowd's JSON kept every answer late.

**Tests.** `tests::crowds` in `crates/api`, which has streams and HTTP, and the simulator's `overload::work_that_is_in_line_at_a_busy_shard_is_finished_but_not_if_the_shard_is_silent`.

**Measured.** Nodes on two cores of a busy machine, offered 10,000 buyers a second that retry, which is more than they can carry. One or two runs each, all with the second part of the fix.

| limit | connections in batches | commits a second | mean wait, ms | the API's threads, of one core |
|---|---|--:|--:|--:|
| the window | yes | 7,400 and 8,100 | 570 and 500 | 43% |
| about half of it | no | 7,500 | 180 | 61% |
| about half of it | yes | 9,000 and 8,500 | 200 and 180 | 42% |

Without the fix, the same cores committed 500 to 6,000 a second under a like crowd.

Over HTTP/2, with all nodes on one core of a busy machine: 1,000 buyers a second with 16 operations each, and 6,000 for 6 s, on 40 connections. Each tries once a second, for ten. Two runs each.

| | sales were as usual, after the surge's end | gave up |
|---|--:|--:|
| no limit | 22 and 17 s | 30,000 and 37,000 |
| the window alone | 26 and 24 s | 44,000 and 40,000 |
| and no decoding after 20 ms | 11 and 11 s | 7,000 and 20,000 |

With four operations each, the window alone halved those who gave up, from 25,000 to 13,000. With 1,600 buyers a second, which left that core almost nothing to spare, neither of the first two builds recovered in 33 s, and the last was not tried.
`bench --manners http` could not judge this on three cores, where it ran seconds late itself.

The script passed once on a moderately busy machine, with 8,904 sales a second against 8,766 before the surge. It failed twice, with 7,357 and 7,500, while other work shared its cores. Those two were of a later build, in which only the offending connection pauses. Three more runs on that
machine reached no verdict, since the nodes could not carry the steady load. [Later runs](../runs/fault-tests.md#bursts-and-surges-after-the-fixes-for-overload) were no better placed. It then passed twice on quiet cores. With the rebuilt commit path it passed three times of three, though some 20,000 who came after the surge still gave up. [Longer pauses](../clearing-a-crowd.md#twice-the-capacity) made it far worse. It passed once more after [the bound on entries](../more-load-fewer-sales.md), with 8,807 against 8,760. It has not had ten such runs, and stays **expected to fail** in `tests/test_known_issues.py`.

The cause is still there on `e4dd6fe8`. With 11,500 buyers a second, which two cores only just carried, sales were about 10,000 a second until the run ended, 26 s after a surge.
[Five ways to wake the API less](../more-load-fewer-sales.md#twice-the-capacity-again) gained nothing.

[First tries now go before resends](../first-tries-first.md), so few newcomers join a crowd. On `3fffd7b0`, on six cores of a busy machine, the script passed twice and once reached no verdict. But sales took about 15 s to recover, and 86,432 and 46,623 who came after the surge gave up, so it stays open.

With [a shard's backlog in view](../credit-for-what-is-outstanding.md#a-shards-window-was-blind), on a very busy machine, five runs in a row passed three times and twice reached no verdict. Sales took 8 to 12 s to recover, and 16,181, 31,735 and 33,827 who came after the surge gave up.
One run just before those changes passed too, with 23,324. So they did not mend this. While 125,000 to 150,000 calls a second were turned away, the API's threads had 30% of the two cores, in a flat profile, and the shard that set the pace had 10%.

**Cost.** A stream that ignores its window can be turned away where it used to wait, and on a cluster whose calls take over 140 ms it then gets about 512 at a time for each coordinator.
Its calls that are stuck on an absent shard each keep a place for half a second, as the Rust client's do, and its connection's calls take up to 40 ms longer. A short timeout at a busy shard now gives `unknown` where it gave `unavailable`, and keys are held for up to a second longer.
A client of HTTP/2 can get 503 from a crowded node where it used to wait. Turning a call away still takes about 3 µs on a stream, and far more over HTTP. So a cluster that has almost no capacity to spare, and whose API shares its cores with the stores, is slow to clear a crowd.

**Attempts that failed.** Limits alone left 40% of the attempts to be aborted. An earlier one had a shard's answer free only its own place in the admission window, and gave every attempt
more time. It failed eight tests, since a busy key or a silent shard then held up others.
At first all HTTP calls shared one window, and every connection paused. An independent check found that 2,000 readers of an absent shard then had two thirds of a buyer's commits refused on an idle cluster,
and that a read of 3 MB took 3 s. Both were taken out.
The first window for HTTP/2 looked only at a call's shards. With one decision group away, an independent check then had half of the other's sales refused. Now calls for a group that serves none do not count, and nobody
is refused for a window while their groups answer promptly. Its script then sold 16,140 of 16,140.

**Checked.** An independent check tried an absent shard and large transfers, and found those two faults, and later that they were gone. Under a surge of HTTP buyers at five times the capacity, its sales stayed
near capacity with no aborts, but its machine was too noisy to time the recovery. By reading, it found no false answer and no key held beyond the five seconds. Another read the rule about decoding, and found no way to a wrong answer.
