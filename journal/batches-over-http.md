# Batches over HTTP, and a Python client that uses them

**Problem.** A lone HTTP commit cost the servers twice what one on the stream did, and a Python process managed about a thousand checkouts a
second. Short of CPU, its `AsyncClient` also flooded itself, because a call left the window after 0.1 s whatever the reason.

**Decision.** `POST /v1/batch` is a stream of one message, and shares the stream's `Intake`. The Python client batches beneath its logic for resends, which
did not change: a call still yields one send and gets one reply.

All figures are from eight cores of a busy shared AMD EPYC, on `small`, with the builds in turns. Every audit passed. The host's load moved any figure by up to a third
between rounds, so compare only within a table.

## The server

Servers' CPU for a checkout in µs, and the p99 in ms: `bench workloads/peak.toml --rate-scale 0.25 --read-scale 0 --time-scale 0.1 --accounts 200000`.
Batches go to the decision group's leader, as the stream's calls do.

| | CPU | p99 |
|---|---|---|
| the stream | 181, 192, 197 | 22, 12, 11 |
| `--manners batch`, with the JSON decoder as it was | 216, 227, 212 | 34, 21, 30 |
| the same, with names borrowed and an error's path tracked only after a failure | 217, 211, 213 | 30, 14, 17 |

So a batch costs 1.08 to 1.20 times the stream. An earlier single round with the old decoder gave 1.29, and there lone HTTP commits cost 233 µs but did not keep up (p99 553 ms).
The decoder's own gain is within the noise. We kept it because it is no longer than what it replaced.

- **A window for each connection, or for each batch?** For each batch. It needs no state beyond the request, and works behind a proxy that pools connections.
- **A stuck commit holds up its batch.** A `wait_ms` after which the rest are "unknown" would make every healthy commit wait that long during an outage. Answers in lines cost nothing then.

## The Python client

Bought a second, by `sdk/python/benchmarks/checkouts.py`, in runs of 3 s.

| buyers | before | with batches |
|---|---|---|
| 1 thread | 311, 526, 325 | 285, 445, 368 |
| 64 threads | 466, 582, 583 | 2,078, 2,950, 2,617 |
| 64 tasks | 755, 743, 887 | 5,258, 6,902, 5,899 |
| 400 tasks | 707, 753, 845 | 7,966, 9,380, 9,178 |

Each further change by itself:

| change | buyers | without | with | kept |
|---|---|---|---|---|
| A batch waits 50 µs for each thread in a commit | 256 threads | 1,927, 1,948 | 3,427, 2,310 | yes |
| Strings are encoded without a call | 1,000 tasks | 10,561, 9,669 | 10,975, 8,647 | yes, though this decides nothing |
| The window stops at 512 | 1,000 tasks | 7,194, 6,962, 9,580 | 8,007, 6,984, 9,046 | no: it would limit a distant client |
| No closure, `partial` or extra coroutine for each call, and results parsed without hooks | 1,000 tasks | 8,489, 8,380, 8,805 | 10,084, 10,027, 10,566 | yes |

In that last round the old client did 656, 799 and 1,011. So the aim of 10,000 is met with nothing to spare, and only with tasks.

**Wrong guesses.** `cProfile` blamed the JSON encoder, because it taxes calls. A timer around the collector showed that garbage collection took 26%, since each waiting
call kept some thirty objects alive. We also expected threads to gain as much as tasks. But they come back from one answer one at a time, and switch about five times for each commit.

## Stuck, or merely slow?

A call that waits for a dead shard must give up its place, and one that is slow from overload must not. Age cannot tell them apart. Now an old call leaves only if a call
that began a whole period later has been answered, or if nothing was answered for a period and the process's timer fired on time.

With twelve busy loops on the client's core, in one run each, the old client committed 181 of 1,000 gathered calls in 50 s. The new one committed all in 1.2 s, and then answered
1,000 gathered reads, which are not batched, in 17 s.

## Not done

[Reads came later](timing-every-interface.md). The Python client sends to any coordinator, which forwards what it does not lead, and that hop was not timed.
