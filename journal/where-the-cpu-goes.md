# Where a checkout's CPU goes, and what did not shrink it

**Problem.** The goal was 0.65 times the servers' CPU of `b30e4a1`, which is about 205 µs a checkout at the peak, and 0.75 times its bytes. **Both are missed by far**:
[at full size](runs/benchmarks.md#97ab23f-and-the-fixes-after-it) the CPU is 1.03 times that of `b30e4a1`, and so are the bytes. Short runs had suggested 0.9 to 0.95, which was a wrong guess: some had longer waves than were kept.

**The profile is flat.** On 54 virtual machines with TLS, in µs a checkout, on `aed9ee7`:

| threads | all | largest parts |
|---|--:|---|
| Stores' core threads | 108 to 117 | evaluating branches 25, of which the payer's balance 9; applying commits 16; writing to sockets 16; reading them 10; sleeping and waking 8 |
| Stores' flushes | 23 to 31 | Zstandard 11; sorting 4; new pages of the page cache up to 6 |
| Coordinators' core threads | 41 | on a leader, about a quarter is writing to sockets, and a twentieth compressing entries |
| Coordinators' API threads | 15 | decoding and planning 8 |
| Log threads | 10 | the kernel |

Outside the kernel, no single function has more than 5 µs. A shard's leader handles about five messages each time it wakes, with cold caches, and the allocator and the memtable's index are where those misses show.
A cluster that was nearly idle used 22 µs' worth for ticks, heartbeats and probes alone.

**Tried.** On one machine, in short runs next to each other, where CPU repeats within about 5%:

| change | CPU | bytes | kept |
|---|--:|--:|---|
| Timers in a queue, not a heap | 1.5 µs in the profile; not timed alone | | yes |
| Reuse a memtable's buffer | 216 against 220 µs, one run each | | yes |
| Flush with LZ4, and keep Zstandard for merges (`8c1df8e`) | 204 against 216 | 6,560 against 6,090 | no. The disk is the nearer limit, and a peer's disk was 92% full in a test of copying. |
| Half as many [waves](waves.md#one-kind-of-wave) (`3530a2a`) | 172 to 181 against 204 | | half of it |
| Fat LTO and one codegen unit (`a4b18ac`) | 195 against 204 to 209 | | no. A release build took eight minutes, not one. |
| Twelve decision groups, not four, on 54 machines | core threads 195 against 150 | | no, though its one run had the best p99 there, 46 ms for those who bought |

**Not built, and why.** The figures here are estimates from the profile.

- *Threads for a decision leader's sockets, TLS and compression.* They would take about a third off that thread, which is 60 to 70% busy at the peak, but add a hand-over to every step and save no CPU. On the network, the leader's machine ran short of packets first.
- *A cache of balances.* With 30 million accounts, most payers of a run are seen once.
- *Keeping an order's body in the log only.* It is the one change that would cut bytes much, by about a fifth. Snapshots, scrubbing and cutting the log would all have to keep the segments that runs point to.
- *One payee at 300,000 credits a second.* A payments leader took about 7 µs for each leg on a crowded machine, which allows about 140,000, and that profile is flat too. Each credit is its own branch with two rows. It needs either one branch for a wave's credits, or
  an account that is striped over the shards. Until then an application must use several accounts. It has since [reached about 235,000](a-leaders-memory.md).
- *Decisions ahead of the shards' bulk writes.* Bulk writers already stand back when the disk queues, and a decision's sync had a p99 of 3 to 4 ms at the peak. At twice the peak on one machine, both `00268e9` and this design stalled at about 105,000 to 135,000 commits a second
  with cores to spare, and shards refused work as busy. We suspect the one disk, and did not confirm it.
