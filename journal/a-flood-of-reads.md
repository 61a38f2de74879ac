# A flood of reads

Decisions 2 and 3 have since [been replaced](a-fixed-number-of-groups.md#reads-need-spares).

**Problem.** `doors-open.toml` with three times the reads and `block_skew=0.6` asks for 75,000 seat maps a second, of up to 300 seats each.
Buyers then had [a p99 of 0.3 to 4.7 s](runs/one-machine-after-the-lighter-leader.md#reads-through-an-idle-leader).

## What was full

On `a1c49abf`, at half that rate on 16 cores, of which the coordinators had four, the p99 was 642 ms. No shard's thread passed 0.11 of a core.

| threads | ran, in cores | queued for a core |
|---|--:|--:|
| **Each API thread of the leader that took the reads** | 0.28 | 0.66 |
| The busiest open leader's core thread | 0.41 | 0.57 |
| All the coordinators' | 3.7 of 4 | |

So those API threads never slept, and the leaders queued behind them. About 45% of all API threads' time went to pages. Each item was decoded into the model, measured again for every protobuf
message that enclosed it, and encoded. The measuring alone was 16%. And once that leader was full, the client sent the rest of the reads to the open leaders, where they shared the commits' windows.

## Decisions

1. **A stream's pages are written straight from the shard's bytes**, in one pass. A store is not trusted, so the text is still checked to be UTF-8. A test changes every byte to every value, and compares with the old way.
   Lone gRPC calls, HTTP and pages of documents still go through the model.
2. **The Rust client sends scans with the open leaders' waves**, and only reads of single keys through a spare leader.
3. **An open leader gets at most two reads for each commit that is out.** The rest go to as many spare leaders as groups are open, and wait in those windows.

## On 16 cores

Variants took turns of 1.2 s within one run, with the data in memory, no audit, and other work on the machine's other cores. Sold-out events were replaced. The rate was 0.45 of the above.

| | p99 bought, ms | API threads, cores | all coordinators | stores' wake-ups a second |
|---|---|--:|--:|--:|
| `a1c49abf` | 34, 75 | 1.53 | 3.56 | 19,000 |
| Pages written straight | 42, 53 | 1.16 | 3.24 | 21,000 |
| and all reads with the waves | 25, 28 | 1.05 | 3.11 | 18,000 |
| or all through one spare leader | 30, 39 | 1.18 | 3.27 | 23,000 |
| or through two | 59, 42 | 1.27 | 3.52 | 21,000 |
| through two, whose ticks are 4 ms | 39, 83 | 1.27 | 3.50 | 18,000 |

**Wrong guess.** We expected purchases to be quickest with every read kept away from their leaders. Where cores are short, the cheapest way is the best for both.

## On 32 cores

The workload as above, with `--time-scale 0.3 --accounts 3000000` and clean audits. Both rows are [one build with switches](fewer-wake-ups-switches.patch), and the second also had its two gaps of 2 ms on.
There was time for one pair only. **The goal of 50 ms is still missed.** The generator ran 10 and 5 ms late.

| | median | p99 bought | refused | reads | CPU, µs |
|---|--:|--:|--:|--:|--:|
| As `a1c49abf` | 306 | 1,698 | 2,506 | 7,660 | 167 |
| With the three decisions | 50 | 120 | 143 | 122 | 148 |

The run that was to time each decision by itself was lost: the host took 29% of the cores, and every variant collapsed.

**A far larger flood still holds up purchases, and the new routing may make that worse.** These had 210,000 reads and 52,500 buyers a second, from the same clients, in turns of 1.2 s with no audit.
Backlogs outlasted the turns, so each row also bears its neighbours'. Every p99 was above 1.9 s.

| | buyers' medians, ms | API threads, cores |
|---|---|--:|
| As `a1c49abf` | 469, 527, 353 | 4.27 |
| Pages written straight | 432, 335, 390 | 3.31 |
| and the new routing | 4,307, 868, 1,585 | 4.02 |
| or all reads with the waves | 4,565, 1,001, 1,648 | 3.83 |
| or the new routing with one spare | 3,283, 2,084, 547 | 3.33 |

Routing cannot protect purchases where the spares share the leaders' cores. A client's queued commits also counted as out, so each made room for two more reads.
So while its commits wait for their window, the client now routes reads as the second row did. **That mixture was not timed.** The next thing to try is to have a client send fewer reads for as long as its commits wait.
