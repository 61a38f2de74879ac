# Fencing the generator

**Problem.** After a surge on one machine the cluster took 9 to 13 s to recover, and nine variants of the client's pacing had not cured that.
An independent check measured where the cores went, on `00268e9`. A surge leaves up to a million buyers waiting. Each woke every second to drop its call and
make another, none of which reached the network. The generator ran at nice -10 on any core, grew from 3 cores to 10 or 11, and took them from the stores.
So the crowd stayed. We had taken this for a collapse of the servers, and tuned the client against our own generator.

That check's runs of `surge.toml`, next to each other on one host of 32 cores:

| arrangement | commits/s in the surge | generator's cores after it | last phase's p99, bought | p99 under 250 ms after |
|---|--:|--:|--:|--:|
| as it was | 129,000 | 7.6 | 86 ms | 4 s |
| the generator on 9 cores of its own | 168,000 | 5.6 | 44 ms | 2 s |
| buyers sleep while the client holds their call | 159,000 | 4.0 | 69 ms | 2 s |

**Decision.** Both.

- A buyer does not ask again while the client still holds the call, which now lasts 11 s. So the benchmark does not measure the client's default timeout.
- Beside a cluster that it starts, the generator has a core for each lane, up to a quarter of the machine, and no node runs on those. The quarter is a guess, near
  the 9 of 32 that were measured. With fewer than four cores, or beside any other system, it has no cores of its own and no raised priority.
- The report has commits a second by the clock, because "bought per second" goes by time of arrival and is not goodput under overload. It also has each role's
  threads that wait for a core, and a fixed probe, because that host's speed drifted by up to 40% with no stolen time shown.

Dropping nice -10 alone was not tried. **Figures from before this change cannot be compared with later ones**: the servers have fewer cores at a steady peak, and
more in a surge. To compare builds, run both under one generator with `--node-binary`.

**The search needs more than a quarter.** With one core of four, the generator was saturated in the bursts of four seeds out of the first six, and up to 3.6 s late, while in two of
them the stores used under one core. So a run now has three cores for the nodes and three for the generator. Those runs shared the machine with other work.

**The rule on old locks** used to be off while any node was dead or copying. It is now off only while some group lacks a majority.

**Which cores.** The generator first got the last cores. In 15 runs of the peak it was then 2 to 164 ms late at the p99, and buyers' p99 followed that and little else.
On those machines the disk has one interrupt, on the last core. The generator now has the first cores, and in the next nine runs it was at most 2.1 ms late.
