# Timing every interface

**The problem.** Only checkouts had been timed, so nobody knew what a read, a scan, an import or an export cost through each client.

**The decision.** `cargo xtask bench-clients` sends those jobs to the conformance suite's drivers, and to one more that speaks plain HTTP, unary gRPC or the command line.
Rows therefore pass through a pipe as JSON, which caps the quicker clients. A loop inside each driver would avoid that, but would be written five times, and so would its check of the answers.

## The worst gap: Python's reads

One Python process made about 600 lone reads a second, against 11,000 checkouts. Each read was an HTTP request, which costs `httpx` over a millisecond.

| option | verdict |
|---|---|
| Another HTTP library | The standard one still took 0.5 to 0.7 ms a request in the plain driver, and has no asyncio form. |
| Reads in `/v1/batch` | They would stay independent, but it adds to the API for one client's sake. |
| **Several calls in one `/v1/reads`** | Chosen. It reuses the client's batches, and needs nothing of the server. |

A shared request fails or waits as a whole, so only a success counts, and otherwise each call is sent again alone. The price is up to 0.1 s for a read whose neighbour needs a shard that is away.
A transaction's reads are never shared: two runs with the same id and the same snapshot would pass for one.

Reads a second, in three runs of 1 s in turns, on six cores with a `small` cluster. Every value was checked. One caller shares nothing, so we cannot explain why one task was slower in all three.

| callers | before | after |
|---|---|---|
| 1 thread | 662, 872, 472 | 886, 808, 436 |
| 4 threads | 826, 1,057, 550 | 1,096, 1,045, 693 |
| 64 threads | 878, 894, 501 | 4,138, 4,667, 2,102 |
| 1 task | 533, 604, 296 | 477, 465, 233 |
| 4 tasks | 928, 741, 596 | 1,268, 1,012, 748 |
| 64 tasks | 1,312, 1,358, 800 | 5,160, 4,398, 3,786 |

On cores that were shared with compilers, 64 tasks went from 545, 452 and 755 to 160, 1,103 and 1,570.

[The whole run](runs/every-interface.md) has every job through every interface.
