# The job and the number

**Problem.** "A fast two-phase-commit coordinator" can be tuned for many things. One had to be chosen
before any code, or every later trade-off would be a matter of taste.

**Decision.** The job is a checkout in a flash sale: seats, payment and order, all or nothing. The
number is the p99 wait for its final answer, the worse of winners' and losers', open loop, at 80,000
bought a second, on 150 store nodes and 12 coordinators. A run without a clean audit has no number.

**Other candidates.** Peak throughput rewards long queues. The mean hides the racers, who are the
point. A closed loop slows down when the system does, and so hides stalls.

**What the machine charges.** A program, not kept in this repository, that only sends this protocol's messages and forces its log
writes, on the 32-core development machine, one run each at 80,000 a second:

| processes | p50 ms | p99 ms | cores | syncs/s |
|---|--:|--:|--:|--:|
| 12 + 150 | 30.3 | 52.6 | 16.4 | 20,835 |
| 12 + 18 | 6.5 | 13.9 | 10.6 | 19,007 |

The disk gave 20,000 to 27,000 syncs a second in all, from 30 or 160 writers, direct or buffered. So
the obvious schedule misses 50 ms at full size before it does any work, and the design had to make
syncs and wake-ups few from the start: see [sync-pacing.md](waves.md#before-waves-pacing-syncs-turns-and-writes).

**Wrong guess.** We took the protocol's own work to be small beside that, about 30 µs a checkout on
the stores (an estimate). It measured over 150: see [cache-misses.md](cache-misses.md).
