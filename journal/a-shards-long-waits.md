# A shard's long waits

**Problem.** At the peak the store nodes took about 100 µs a checkout, and 17 more of their threads queued for a core. The aims were 55 µs, and
270,000 credits a second to one payee. **Both are missed, and the stores' CPU has not measurably changed.** What has changed is how often a leader
is away for milliseconds. That matters because a commit waits for the slowest of three or four shards.

## How it was measured

`peak.toml` on `brambleway`, with `--rate-scale 0.6 --time-scale 0.3 --accounts 3000000`, and without link-time optimization. Compilers of the lowest
priority shared the machine. For three seconds of each run, `perf record -a -e sched:sched_switch -e sched:sched_waking` followed every thread.
Each wait of a leader's core thread that lasted over a millisecond was put down to whatever had run meanwhile on the core that it then got.

The builds took turns. The compilers' share of those waits sorts the four runs into a quiet pair and a noisy one. Every audit passed.

| | quiet, before | quiet, after | noisy, before | noisy, after |
|---|--:|--:|--:|--:|
| Leaders' turns of over 2 ms, a second | 86 | 13 | 99 | 31 |
| Leaders that wait behind a checkpoint, on average | 0.31 | 0.10 | 0.95 | 0.31 |
| The same, behind a compiler | 0.64 | 0.71 | 2.80 | 2.91 |
| Cores that the checkpoints used | 0.91 | 0.81 | 1.34 | 1.21 |
| Cores of the leaders' core threads | 3.51 | 3.07 | 3.62 | 2.87 |
| Cores of their packing threads | | 0.24 | | 0.23 |
| Cores of all the stores | 5.74 | 5.49 | 5.67 | 5.24 |
| A vote's p99, ms | 18 | 14 | 53 | 49 |
| p99 of those who bought, ms | 226 | 166 | 376 | 5,581 |

The last two rows show little on such a machine. The worst run stalled for five seconds at its end, and one more run of the new build stalled
for three, during which the catalog's syncs took over half a second. Other builds' syncs did that too in the same hour, so we blame the shared disk. That is not proved.

## What changed

**Another thread packs a shard's large batches.** Each of orders takes about 3 ms, four times a second, and the shard voted for nothing meanwhile.
Decision leaders already had the means. It accounts for the first row, and moves 7% of the leaders' work without saving any.
A farewell is still packed at once, or the handover would begin without it. A tally still waits for a batch that is before it.

**Background jobs offer their core every 0.2 ms.** They had a low priority, but Linux may still choose one over a leader that has just run, and then
reconsiders only at its next tick. That is 4 ms away at 250 Hz. This accounts for the second row.

We compared the ways on one quiet core, with a thread of niceness 15 that spins, two that each work for 0.2 ms in every 3.1, and one that wakes at random.
Each figure is of one run. Its share is from a second, in which the two never rested.

| the spinning thread | p99 of the two, from wake-up to done, µs | its share of a full core |
|---|--:|--:|
| As before | 1,794 | 2.8% |
| Yields every 0.2 ms | 542 | 1.3% |
| **Yields, and has a time slice of 0.2 ms** | 491 | 2.7% |
| Has that slice, and reads its CPU clock, which makes the kernel notice the slice's end | 622 | 2.8% |

A short slice by itself changed nothing, since the kernel ends it only at a tick. A yield by itself halves the job's share when it most needs it.

**A flush sorts its families in 256 piles**, where one sort of the whole memtable could offer its core to nobody. Alone on a core, with 16 MiB of rows,
that takes 79 ns a row in place of 99 for payers, 81 for 89 if a third go to one payee, and 105 for 103 for seats. It is under 1% of the stores.

## One payee

With one event, eight payments shards and 81,000 checkouts a second, the payee's leader took 5.0 µs a credit more than the other seven did.
At 137,000 it took about 4.0, in a run that was overloaded and in which buyers gave up. That suggests 250,000 a second. No run was made at that rate.
Its largest parts are searching the rings of attempts, at 8%, and the tree of pending additions, at 6%.

## What was not built

The profile is as flat as [it was](a-cold-leader.md). Each figure is all that the part now takes, so no design could save more.

| | share of the leaders' core threads | of the stores |
|---|--:|--:|
| Claiming and releasing keys, which one slot for each key would replace | 5% | 2.8% |
| Decoding bodies into owned values | 3.9% | 2% |
| The memtable's index | 3.1% | 1.6% |
| Allocation | 2.5% | 1.3% |
| Raft, placement and the rest of a turn without work | about 6% | 3% |
| Turns that only a follower's answer began (from the traces) | 5% | 3% |

**Wrong guess.** We expected leaders to wake often for their own timers. Waves nearly always come first: at most 4% of the turns began so.

**What is left.** A turn costs about 85 µs whatever it does, so fewer waves are worth more than all of that table. Compression is about a seventh of the stores.
Most of the leaders' remaining long waits are behind other leaders. Packing a batch, and unpacking it on a follower, still hold a core for a millisecond or more.

## A bug that this brought out

With batches packed a moment later, another replica won the election in `takeover::a_leader_keeps_its_shard_while_commits_of_megabytes_cross_slow_links`,
and the test failed. That leader began to hand the shard back while the preferred one still lacked 6 MB of log, on a link of 10 Mbit/s. The handover
lapsed after its farewell, so the shard served nobody for three seconds. An heir counted as close behind by its entries, whatever their size.

The first fix had a hand-back wait while the preferred leader lacked an entry that goes in pieces. That left the leaders that are drained, unfit or outdone.
It is worse for those, since a follower that fetches such entries counts as an heir just when it has finished one, and lacks the rest.

Now every handover of a shard has one rule, in `crates/node/src/placement/heir.rs`. The leader serves on until its heir lacks at most 256 KiB, or
until a round of catching up has shown that the rest would take under 250 ms. It also waits while the farewell itself would log a larger intent or batch.
Neither the takeover's test nor its limits changed.

| option | why not |
|---|---|
| Give the handover longer | The shard serves nobody after the farewell, so the wait is the outage. |
| Count no follower as an heir while it lacks many bytes | A distant follower of a busy shard always does, though it would have them in a round trip. |
| Always wait | A leader behind a narrow link never gets its entries out, and one that is cut off or out of disk serves nobody meanwhile. |

These were reasoned, and not built. So the wait has ends:

- A leader that is of no use goes at once, as before: it is outdone and misses some other leader, adds over 150 ms, or has a stalled or full disk.
- One that is outdone, and has slow round trips, waits only for what a majority has. Its own link is the likely cause, and the heir can be elected without the rest.
- After 10 s it goes anyway. A hand-back is given up after 250 ms instead, and offered again.

In the first two cases and after the 10 s, a handover [can still lapse](bugs/sick-leaders-handover-lapses.md). We take that for cheaper than staying, and have not measured it. A node that gets SIGTERM
still exits after a second, with or without an heir.
