# Slow spells of the host, and what else the peak waits for

**Problem.** The whole peak had a p99 of 306 to 423 ms, where the goal is 50. **It is still missed.** Three whole runs now have [956, 291 and 206](#the-whole-peak).
One change was kept. It seems to halve the p99 of a run with a short spell, and does not cure a long one.

Unless a table says otherwise, runs are of `peak.toml` on `brambleway` with three million accounts, on quiet guests of 32 cores, and **were not audited**. Waits are in ms.
[The patch](slow-spells-of-the-host-switches.patch) has the switches, the marks from which steps were timed, and the scripts. The host took 8% or more of the cores in eight runs, and buyers gave up in seven of those. They are left out below.
In one the disk also stood nearly still for seconds, and a lock grew 5.8 s old, which breaks the audit's rule of five.

## What a spell is

One thread without Ledgerline made one request at a time: 230 MB/s of new data, and as much over two old files. Its spells lasted from the 20th second to the 48th, and from the 72nd to about the 85th.

| 256 KiB, unless stated | mean, outside a spell | inside | median inside | over 2 ms inside, a second |
|---|--:|--:|--:|--:|
| New data | 0.24 | 0.29 to 0.55 | 0.23 | 2 to 44 |
| Over a file of 3 GB | 0.20 | 0.57 to 0.78 | 0.20 | 46 to 61 |
| Over a file of 16 MB | 0.20 | 0.47 to 0.73 | 0.20 | 39 to 56 |
| 4 KiB over that | 0.11 | 0.20 to 0.41 | | |
| A read | 0.29 | 0.30 | | |

- **In a spell the host pauses writes of every kind,** for 2 to 18 ms at a time, and so passes about 440 MB/s. The cluster got 430 to 470 in most seconds of its spells, and under 300 in the worst. It writes 510.
- **It is no token bucket.** A spell ends by itself at a constant load, and the disk then takes over 600 MB/s. One begins after each 8 to 10 GB of different blocks, which suggests the host's write-back. We cannot see that.
- **The peak keeps 230 MB/s,** or 14 GB, so nearly every whole run has a spell. Most last 3 to 9 s, and some 15 to 30.
- **None of our own bursts goes with them.** The scrub reads 60 to 100 MB/s for some seconds in every 36, mostly with no effect. Discards stay near zero. Page faults rise only with the backlog.

| control | written, MB/s | median | p99, winners and losers | losers' p99 between spells | the worst second |
|---|--:|--:|--:|--:|--:|
| In memory | | 17 | 29, 53 | 54 | 59 |
| Orders of 64 to 128 bytes, and all 30 million accounts | 350 | 27 | 115, 138 | 73 | 266, just after the load. The next spell had 95 |
| As it was | 510 | 29 | 242, 319 | 76 | 508 |

## Where the bytes go

| | MB/s | bytes a checkout | |
|---|--:|--:|---|
| Pieces of parcels | 131 | 1,600 | Three times the packed bodies, refused buyers' included |
| Heads, on twelve disks | 65 | 800 | 62 each. Ids, digests and hashes do not shrink |
| The coordinators' seals and padding, by subtraction | 35 | 430 | |
| Outcomes' runs, on twelve disks | 43 | 530 | |
| Orders: log, and runs | 122, 10 | 1,620 | Three times the packed order |
| Payments | 26, 33 | 730 | |
| Seats | 10, 10 | 250 | |
| Inodes | 25 | 310 | This ext4 has no journal, so most syncs write one |

All of it is compressed already. The benchmark's figure of 5.4 KB is lower than this sum of 6.3, which has the inodes, and is for each purchase rather than each attempt.
In a spell, frames merge until their overhead fits into what the rest leaves. So waits grow as that slack shrinks, and without bound once it is gone.

## Flushes stand back together

A flush rested after a slow piece, but another replica's then took its turn, so the disk was spared nothing.

**Decision.** Shards' flushes on one device count as one writer, and all rest when any does. One that has waited 1.6 s writes a piece anyway. A flush begins again as urgent once three checkpoints' worth waits behind it, since four stop the writes.
A machine with one replica behaves as before, but for that last rule. In a spell this puts off about 30 MB/s, for 15 s or so. That has [since been bounded](flushes-that-fall-behind.md).

| each run, of 30 to 72 s | p99 of winners; of losers |
|---|---|
| Before | 51; 86, with no spell. 227; 312†. 242; 319. 245; 328. 247; 346. 494; 705. 830; 1,044, with all the accounts and 4% stolen |
| A prototype, which also paced the scrub | 52; 88, with next to no spell. 115; 147†. 150; 174 |
| **As kept** | 91; 112. 138; 180†. **916; 1,288**, in a spell of 27 s |

† With [no inodes](#what-lost). Two runs from before had other switches dealt too. No two spells are alike, and only the last row took turns with a run from before, so this is a direction. In a spell's first seconds, losers' p99 was 120 to 215, where it had been 300 to 500.

**Decision groups' flushes stay urgent,** though they are 40 MB/s. When they stood back too, a run had 246; 319, and 610 in its spell. The members' lanes for copies then wrote 180 MB, presumably the archives that they keep once any peer's checkpoint is 64 MiB behind.

## The whole peak

With the kept change, default settings, all 30 million accounts and both audits, in this order. Every audit was clean, and nobody gave up. No other build took turns with these.

| | the host took | median | p99, winners and losers | the worst second | seconds in spells | losers' p99 between them | a third group opened |
|---|--:|--:|--:|--:|--:|--:|---|
| First | 2% | 92 | 839, 956 | 5,368 | About 32 | 145 | Yes |
| Second | 0% | 50 | 226, 291 | 584 | About 34 | 87 | Yes |
| Third | 0% | 33 | 154, 206 | 470 | About 15 | 80 | No |

The load writes 20 GB just before, so a run can begin in a spell. Whether the third group makes those longer is not known.
With a million accounts and a fifth of their length, `hot-section` had p99s of 60 and 77, and `last-tickets` 55 and 52. Those are single runs, with clean audits.

## What lost

Switches were dealt anew for each second, as in [the last tuning](tuning-the-peak.md#how-it-was-measured). Figures are changes in %, with a standard error of about 2.

| change | median | p99 | verdict |
|---|--:|--:|---|
| Syncs write no inode: flush the device through another file | −8 | −6 | Nothing promises that this makes a write durable, and only ext4 without a journal gains. It shows what other file systems should get. |
| The coordinators get 12 cores, the stores 12 and the generator 8 | +27 | +22 | A wrong guess. The benchmark already gives them 14, 14 and 4. |
| 12, 17 and 3 | +27 | +23 | So it is the coordinators' cores that count. Sixteen was tried only while the host was busy, and was no better. |
| The nodes share 28 | 0 | +5 | |
| A parcel is compressed while it gathers | −2 | −2 | Within the noise. It takes about 1 ms off the parcel, for five more wake-ups in a tick. |
| A parcel leaves 1.5 or 3 ms before its wave, so that refusals catch an earlier entry | +5, +4 | +3, −1 | Refusals were no quicker. |
| A contended branch never waits for the wave | +2 | 0 | |
| A read never waits for its timestamp's batch | 0 | −1 | |
| A branch with reads goes at once, and gets a second batch | | | Timed only in disturbed runs, where refusals were no quicker. |
| The witnesses' keeper looks at no times, in case that made the kernel update inodes more often | | | No fewer requests. |
| The log's thread writes the seal at once | | | Not built. The trip through the core thread takes 0.3 ms, so three would gain 3% at most, and an entry could no longer be the last one's seal. |
| Acknowledgments leave from the log's thread | | | Not built: 0.2 ms each. |

**No step can overlap another** (argued). An entry could seal its own parcel, if it left once ten had synced that. But nine of them may lose that last write, and the leader then has an entry whose bodies nobody can rebuild.

## Losers

An interactive loser's median steps were 3.7, 42 with the workload's pause of 10, 3.3 and 32, in a run whose plain commits took 32. So the reads are short already, and **the p99 is two commits and 17 ms**.
We first counted that pause twice, and [took the first commit for the longer](a-head-start-for-losers.md). Even in memory that comes to 53. Fifty needs a commit of 16 ms, and [no step has that much to give](where-the-time-goes.md#one-machine).

## What is left

- **About 70 MB/s fewer would end most spells** (calculated). Hashes of four bytes in heads, no bodies of refused buyers, and tighter logs for payments and seats would give perhaps half of that.
- **A refusal could have an entry of its own,** and not wait for the wave's parcel. It would cost the logs two more syncs in a tick, which they do not have.
- One log for all of a node's groups, fat LTO and a profile-guided build were not tried again.
