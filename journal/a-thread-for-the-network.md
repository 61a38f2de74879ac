# A thread for a coordinator's network

**Problem.** At the peak a decision leader's core thread is 70 to 100% busy, and about half of that is sockets. So one group carries
little more than its quarter of the peak. [Earlier](one-thread-owns-the-sockets.md) we had moved only the waves' writes, at a rate where that thread was not the limit.

**What we built** (`1785aa3`, removed in `0aec4c2`). On a coordinator, a second thread owned the sockets, with TLS, checksums, encoding and decoding. Messages crossed in batches
through one mutex. It read no more than one turn's intake ahead of the core thread, and was not woken for what could wait for the next wave. Its CPU time was counted as
the core thread's, so that a busy leader was still excused for being late. It passed the cluster tests and a minute of random faults.
Compression stayed on the core thread: it is a twentieth of that thread, and Raft would have had to wait for it. The first five rows below, and the last two, are of a prototype
that did not count the second thread's time.

**Measured.** Runs of a few seconds each on one 32-core machine that ran nothing else, with 1 million accounts and **no audit**. Waits are in ms: the median, and
the p99 of those who bought and of those who were refused. Where a run had several samples, the p99 is their lower median. CPU is the servers', in µs a checkout.

| | one thread | two |
|---|---|---|
| One group and 24 shards, data in memory, 39,000 bought a second | 6.4, 14, 28; CPU 159 | 5.4, 10, 26; CPU 188 |
| The same at 59,000 | 18, 50, 86; CPU 120 | 8.2, 16, 39; CPU 154 |
| The same at 77,000 | seconds | seconds |
| The peak, four groups (`brambleway`) | 10.4, 18, 37; CPU 227. 11.1, 21, 42; CPU 215 | 13.1, 26, 50; CPU 217 |
| The peak, two groups on six coordinators, on a host that took a tenth of the cores | saturated: p99 81 to 381; CPU 159 | 17.8, 25, 47; CPU 175 |
| The peak, three groups. The host took 1% of the cores in the first run, and 13% in the second | 16, 26, 56; CPU 207 | 29, 57, 96; CPU 212 |
| 1,000 a second on `small` | 2.3, 5, 5; CPU 1,870 | 2.5, 5, 9; CPU 2,160 |
| The peak on 54 virtual machines with TLS, four groups; runs differ by about 20% | 22, 64, 98. 25, 75, 108 | 33, 103, 152 |
| The same, eleven groups | 16, 42, 68. 20, 49, 83 | 20, 55, 85 |

**Decision.** One thread stays. The second raises what one group can carry at a p99 of 50 ms, from between 39,000 and 59,000 a second to between 59,000 and 77,000. But more groups do that too, and
with four groups or more, or with little load, two threads were no faster and mostly slower. A message then needs two more wake-ups, each on cores that are short already: on a machine of four cores, the API's threads and the network's tunnel want them too.
The core thread still needs 12 µs for a checkout without its sockets. Its profile is flat, apart from copying.

**What we gave up.** Two groups with the thread cost a fifth less CPU at the peak than four without it, because the shards are woken half as often. That is the largest saving that we found in
[the cost of writes](what-a-write-costs.md). But two groups cannot occupy twelve coordinators, and by the rows above they would stop at about 140,000 a second, below what a surge needs (estimated).

**Since then** a full coordinator with six cores or more [gets such a thread](threads-for-the-groups.md) for as long as it needs one.

**Wrong guess.** We expected the gain to be largest on the network, where the leader's thread had been the busiest.
