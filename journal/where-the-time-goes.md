# Where the time goes

## The questions

One machine cannot say where a user's cluster spends its time, since there 162 processes share one disk and 28 cores, and a round trip costs nothing.

1. At full size, on twelve coordinators of 4 cores and 42 store machines of 2, how far is a checkout from the least time that their network and disks allow? Which step holds the rest, and is it slow everywhere or on a few machines?
2. What fills first above the peak?
3. Groups of twelve have never lost a zone, or all power, on real machines. What do buyers then wait, and is the audit clean?
4. After the commit path has changed: the same, with coordinators of 8 cores, up to 500,000 a second.

## Before the commit path changed: `49f7b9cc`

The whole of `workloads/peak.toml`, with 30 million accounts, `init`'s defaults, three zones and TLS, on those 54 machines and two generators. One run, with a clean audit.
The machines are virtual, on crowded hosts, and their network is tunnels that run on their own cores. Waits are in ms, and the nodes' own are up to an eighth too high.

**It bought 81,217 a second and nobody gave up. The typical checkout took 107, where the limit is about 25.** The slowest 1% of winners took 259, and of losers 417.
The limit is this protocol's seven round trips in a row, at the measured bare median of 3, and its four syncs at 1. A protocol with only the brief's promises would need three and one, so 10.

A checkout is a single request, so each step has its typical time and its slowest 1%. The next columns rank the machines that took the step by their own slowest 1%.

| step | limit | typical | slowest 1% | half of the machines | 90% | the last | what it waited for |
|---|--:|--:|--:|--:|--:|--:|---|
| Client and API, by subtraction | 3 | 17 | | | | | The leader's turns, and a generator that ran 14 late at its p99 |
| Until the first vote | 3 | 15 | 74 | 74 | 74 | 74 | The wave, 3.8 of it, and the leader's turns |
| Until the last | 0 | 2.6 | 57 | 57 | 90 | 90 | The slowest shard, and a second round for contended seats |
| Timestamp | 6 | 20 | 45 | 45 | 57 | 57 | Two rounds among the coordinators |
| Until its entry | 0 | 3.3 | 20 | 23 | 25 | 25 | The tick |
| Replicated on seven | 5.5 | 29 | 61 | 61 | 82 | 82 | The leader's 200 MB/s to eleven followers |
| Tally | 7.5 | 16 | 41 | 37 | 53 | 53 | Two round trips and two syncs |
| *One sync of a decision log* | 1 | 1.0 | 18 | 9 | 23 | 57 | |
| *One sync of a seats log* | 1 | 1.0 | 25 | 11 | 49 | 229 | |
| *A bare round trip from a coordinator* | | 3.5 | | 37 | 41 | 95 | |

| % of a machine's time, in the timed minute | coordinators: half | 90% | highest | stores: half | 90% | highest |
|---|--:|--:|--:|--:|--:|--:|
| Cores computing in the nodes | 12 | 26 | 26 | 9 | 14 | 18 |
| Cores in the nodes' calls to sockets and files | 5 | 8 | 9 | 4 | 6 | 6 |
| Cores in other programs, mostly the tunnels | 20 | 30 | 30 | 12 | 16 | 17 |
| Cores taken by the hypervisor | 7 | 21 | 59 | 6 | 27 | 43 |
| Cores idle | 46 | 57 | 73 | 63 | 74 | 80 |
| Its busiest thread at work | 46 | **81** | **82** | 12 | 17 | 20 |
| Its disk at work | 38 | 54 | 72 | 9 | 22 | 34 |
| *MB/s sent* | 1.5 | **164** | **204** | 1.9 | 6.5 | 11 |

`testing/spread/shares.py` made the second table, and the benchmark's `--json` the first. The last column of the first is an inference from the second.

- **The machines mostly waited, for four threads.** Only the four decision leaders were busy, and every step that passes through one takes three to five times its limit. So the cure is less for a leader to do and send, and more leaders.
- **The last ones were slower machines, and had no more work.** The coordinator with the slowest syncs and round trips lost 59% of its cores to the hypervisor, and took 0.4 of the mean's syncs. A majority leaves such a member out, so the tail beyond 90% adds little.
- **One machine of 32 cores**, with a quick disk, had a median of 45 and p99s of 112 and 170 on `0b5e2165`. There the machine is busy: it wrote 975 MB/s, which kept the disk 98% busy, and 23 threads queued for a core.

### Pushed further

| new buyers a second, in `ladder.toml` | 58,000 | 70,000 | 84,000 | 100,000 | 120,000 | 173,000 | 249,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Commits a second | 57,000 | 68,000 | 80,000 | 91,000 | 94,000 | 112,000 | 103,000 |
| Median | 107 | 113 | 170 | 308 | 854 | 1,104 | 7,758 |
| Gave up, in 4 s | 0 | 0 | 0 | 20 | 50,173 | 242,327 | 225,841 |

The ceiling is about 105,000, with the leaders' threads at 0.87, each sending 250 MB/s, while the stores are 64% idle.

**With so little room, any failure at the peak is an overload.** One run had these faults, and a clean audit of 5.2 million ids. In all, 727,948 gave up.

| fault | the worst second's median | afterwards |
|---|--:|---|
| The first coordinator's machine is cut off for 4 s | 1,690 | Over 1% of buyers gave up in every second, until the next fault |
| A zone is cut off for 6 s | 9,531 | Likewise. Sales stayed near 72,000 |
| Every machine loses power, and the nodes start 3 to 5 s after the first | They gave up | The median was 378 within 2 s of the last start, but the p99 was over 1 s for 11 s more |

Five of that cluster's nineteen minutes were wasted. A wiped cluster would not form, because its nodes' witnesses in `/dev/shm` rightly showed that their disks had been lost.
