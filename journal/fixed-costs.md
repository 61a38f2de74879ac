# Fixed costs

**Problem.** At 400 checkouts a second, `brambleway` made 14,000 syncs a second and took 6 to 12 cores. `372662da` made 3,591 and took 3.

**Most of that is no fixed cost, and it stays.** A checkout that shares nothing takes 30 syncs: an entry and its seal on twelve members, and a tally and its seal on three.
With five members, no seals and no tallies it took five. A light load has nothing to share them with, and a heavy one shares them all, so the count only looks fixed.
The four changes below take about an eighth off the syncs at that rate, a fifth off the time of a shard's small sync, and a third off a busy group's rounds. **None of them was shown here to shorten a wait at the peak.**

## The account

`peak.toml` on `brambleway`, on `ac48ea78` with [counters](fixed-costs-switches.patch). Two of its eleven groups took the ids. Each column is a window of 3 to 5 s, and all figures are for one second.
The machine had a load of 50 to 130 on 32 cores. That makes batches larger and wake-ups fewer than on a quiet one, and the cores are only what the nodes got.

| cores; wake-ups | idle | 400 a second | a quarter of the peak |
|---|--:|--:|--:|
| Coordinators' core threads | 0.33; 3,600 | 1.90; 24,000 | 2.45; 28,300 |
| Their logs | | 0.44; 30,500 | 0.19; 8,700* |
| Their API | 0.05; 1,100 | 0.15; 3,000 | 0.45; 7,400 |
| Their checkpoints, packing and couriers | | 0.01; 100 | 0.40; 2,200 |
| Stores' core threads | 0.44; 6,000 | 1.78; 24,900 | 2.47; 26,200 |
| Their logs | | 0.46; 25,800 | 0.10; 3,400* |
| Their flushes and packing | | | 0.16; 300 |
| Their API, for the benchmark's 250 status calls | 0.08; 1,200 | 0.09; 1,000 | 0.07; 900 |
| The keepers of their witnesses | 0.03; 600 | 0.03; 600 | 0.03; 600 |
| **All** | **0.96; 12,900** | **4.88; 110,200** | **6.36; 78,200** |

\* That run's files were in memory. A sync on the disk adds two or three waits.

| messages | idle | 400 a second | a quarter |
|---|--:|--:|--:|
| Branches, finishes, reads and their answers | | 5,200 | 25,700 |
| Timestamps, with their endorsements and pledges | | 6,400 | 10,900 |
| The catalog's rounds of confirmation | | | 700 |
| Decision groups' entries and acknowledgments | | 8,900 | 7,400 |
| Their rounds | | 1,200 | 5,600 |
| Shards' entries and acknowledgments | | 3,600 | 1,600 |
| Their rounds | | 2,600 | 700 |
| Tallies and their answers | | 700 | 400 |
| Surveys and their answers | | 2,700 | 3,200 |
| Heartbeats and their answers: coordinators | 2,900 | 3,300 | 3,300 |
| The same: shards | 2,000 | 4,000 | 4,000 |
| Pings and pongs | 5,300 | 6,000 to 17,000 | 7,500 |
| Reminders, announcements and the census | 1,700 | 1,600 | 1,600 |

| syncs | idle | 400 a second | a quarter |
|---|--:|--:|--:|
| Decision logs: entries and parcels | | 4,370 | 3,670 |
| Their seals | | 4,110 | 3,640 |
| Shards: tallies, with their seals | | 2,060 | 1,100 |
| Shards: rows, with their seals | | 2,450 | 1,180 |
| Shards: marks alone | | 340 | under 40 |
| The catalog | 35 | 35 | under 40 |

Witnesses are written to memory, and no disk was probed. The consoles' histories ask for about 120 statuses a second.

The profile is flat. A turn costs 60 to 90 µs whatever it is for, and no function of ours has 2% of the samples. So only fewer wake-ups help. Most pings cost none, since one packet has those of all the groups that two coordinators share.

## What was kept

The simulator's counts are the same on any machine. They are from the `waits` example, with three groups, fifty shards and one seed. At 440 a second, with syncs of 0.4 ms, it made 17,600 syncs and 45,200 messages a second.

| change | its own gain | price |
|---|---|---|
| While outcomes keep coming and the feeds are short, a leader surveys every 240 ms, not 60 | At 440 a second: 1,130 syncs and 3,100 messages. Nothing at 20,000 | Feeds are longer, by 190 KB at most before the old pace returns |
| A shard's commits are a stream once there have been 16 without a pause of 250 ms. It used to take 16 in 80 ms | At 440 a second: 970 syncs and 1,200 messages. Nothing at 20,000 | Such a shard logs as late as a busy one, so a successor replays up to 250 ms of commits, not 80 |
| Aborts share the round that follows a parcel | At 40,000 and 80,000 a second: 30 to 38% of the decision groups' rounds, but only 1 to 6% of the coordinators' packets. Mean waits moved by under 2% | The slowest of 60 timed aborts freed its keys after 11 to 13 ms, not 8. A lookup's round waits for that sync too, or for a tick. Nothing is gained without parcels |
| A shard's log writes 128 KiB of zeros ahead of its small frames | See below | Those pages are written twice, until the log's files are reused |

The first two take effect only under a stream, so a lone commit leaves its feed as soon as ever. [That had broken nine scripts](dozing.md#what-went-wrong) once.

### Zeros for tallies

Only decision groups filled their segments, because buyers waited for no other sync. Tallies had ended that. So each of a tally's syncs made a file longer, and a shard's log thread woke five times for a sync where a coordinator's woke 3.3 times.

A page of 4 KiB and `fdatasync`, a thousand times each in turns, in two runs, on ext4 without a journal:

| | mean, µs | CPU, µs | waits for the disk |
|---|--:|--:|--:|
| Appending | 270, 217 | 82, 78 | 4 |
| Into room that is only allocated | 214, 177 | 66, 64 | 3 |
| Over zeros | 204, 159 | 58, 55 | 3 |
| Writing 64 KiB of zeros ahead, with their cost | 219, 182 | 69, 67 | 3.1 |
| The same with 256 KiB | 212, 175 | 66, 64 | 3 |
| Appending through the page cache, as a value log does | 331, 279 | 92, 90 | 4 |

Allocating gains nearly as much here, and writes nothing. But with a journal it should still cost each sync a commit, which was not measured. To fill whole segments would write 1.8 GB at a cluster's start, and [has lost before](disk-bandwidth.md).
So zeros are written only where frames average 8 KiB at most, from the 256th on, and while the disk is roomy. A segment with large values gets none, since a run's file must end with it.
In turns within one run at 400 a second, the stores' log threads woke 11 to 17% less often.

### Together, on real processes

`peak.toml --shape small --rate-scale 0.002`, which is 150 a second, in turns, at a load of 110 to 175. The audits passed.

| | before | after |
|---|--:|--:|
| CPU for a checkout, µs | 4,873, 5,075, 5,120 | 4,476, 4,674, 4,613 |
| Syncs a second | 2,221, 2,260, 2,269 | 2,072, 2,043, 2,054 |
| Bytes for a checkout, thousands | 75, 76, 77 | 92, 87, 89 |
| The tally's median, ms | 2.8, 3.1, 2.8 | 2.3, 2.6, 2.6 |
| A buyer's median | 9.0, 9.2, 9.0 | 7.4, 8.8, 8.8 |
| The winners' p99 | 25, 26, 47 | 38, 25, 25 |

Five pairs on `brambleway` say nothing: the load was 180 to 440, and both builds had medians from 33 ms to giving up. Their audits passed too.
Nor do two pairs of `hot-section.toml` on `medium`, with groups of twelve, at 0.15 of its rate. The refused had a p99 of 88 and 817 ms before, and of 686 and 61 after, with clean audits.

## What was not kept

[The patch](fixed-costs-switches.patch) is to `ac48ea78`, and has a switch for each of the first five.

| option | result | why not |
|---|---|---|
| A survey's answers wait for the next entry | At 440 a second, 1,600 syncs alone, and 420 more beside the slower surveys | A second rule for 2.5% |
| Two more followers get [bundles](bundling.md), except for parcels | 1,140 syncs at 440 a second, and 1,190 at 20,000 | An entry waits for seven of eight: 1.28 ms became 1.44, and 5.5 became 6.3 on slow disks. The simulator has no shared disk to pay that back |
| Bundling goes by an average of the entries in a tick | 450 syncs at 440 a second | Nothing at the peak, and replication takes 3% longer |
| Aborts' rounds go with the next entry or parcel | A quarter of the rounds' messages, with parcels | Across zones and without parcels, keys were freed 3.7 ms later |
| An idle log's thread writes the seal right behind its frame | On shards, about 6% of the core threads' wake-ups at 400 a second | It changes how every promise reaches the disk, and no wait could be shown to shorten. An entry that comes meanwhile can no longer be the seal |
| Shards beat every 100 ms under load | 0.15 cores (calculated) | A leader that hangs is replaced later |
| Fewer status calls | At most 0.2 cores | They are how the audit sees a lock that outlives its limit |

## What went wrong

- **We expected pings, heartbeats and status pages to be the waste.** The whole idle cluster is one core, which is a fifth of the cost at 400 a second.
- **A first rule slowed the surveys whenever the feeds were short.** It would have kept a lone commit in its feed three times as long, for no gain.
- The new timing made two scripts fail, each for an older fault: [an inquiry that waited for its sweep](bugs/new-leader-is-asked-late.md), and [a compaction that stopped half way](bugs/compaction-stops-half-way.md).
