# A slow spell of the disk, and how we made it a collapse

**Problem.** The full peak was [bad or collapsed in three runs of five](runs/one-machine-after-the-lighter-leader.md), while a shorter one had a p99 of 20 ms.

**Cause.** For 10 to 35 s at a time, the disk takes about a tenth less than the cluster writes. Two of our own rules turned that into waits of seconds, and both are changed.
A spell still costs time. All runs are of `peak.toml` on `brambleway`, on guests of 32 cores. Each passed one audit; the second, after a restart, was left out. Waits are in ms.

## Was it a regression?

At full size, in this order. *Without* is `a1c49abf` with four things switched off: flushes' turns, slow freeing, the leader's further threads, and reads through an idle leader.

| | p99 bought | refused | gave up | CPU, µs | the host took | the disk's spell | a write took then, against 0.2 |
|---|--:|--:|--:|--:|--:|---|---|
| `a1c49abf` | infinite | infinite | 388,735 | 224 | 4% | seconds 15 to 50 | 8 to 27 |
| Without | 50 | 73 | 0 | 161 | 0% | 25 to 50 | 1.1 to 1.3 |
| `a1c49abf` | 21 | 41 | 0 | 190 | 0% | none | |
| Without | 23 | 51 | 0 | 160 | 0% | none | |
| `a1c49abf` | 21 | 41 | 0 | 193 | 0% | none | |
| Without | 95 | 139 | 0 | 162 | 0% | 23 to 50 | 1.6 to 2.7 |

So size alone costs nothing, and each bad run here had a spell. The four cost 30 µs together, and 3 GB that payments' replicas take while accounts are loaded.
The turns probably made the first fault below worse, since they lowered a patient flush's least speed from 2.5 to 0.8 MB/s (calculated).

**Wrong guess.** We thought that touching new memory might be what the host charged us for. Two bad runs had no stolen time, and the collapse's host was already taking 12% from a
napping program before it began. A first touch cost 2 to 3 µs a page. Once, just after the collapse, it cost 19, and none of that was counted as stolen. So growth can make a collapse dearer, but did not start one.

## What the disk does

One thread wrote 256 KiB at a time, two fifths of it new data. After 10 to 13 GB of that, its rate halved for about 18 s, and then recovered by itself. That came twice in each of two runs of 80 s.
A write's median stayed at 0.15 ms, and a few took 3 to 50. It looks like a host that pauses a writer while it empties its cache, which we cannot see. In its worst spells the cluster got 460 to 560 MB/s, and needs 590.

## What we did to ourselves

1. **A decision group's flush stood back.** It needs about 0.9 MB/s, so it fell behind for good. Its log could not be reused, and grew by files that were filled with zeros, written once and removed.
   To spare the disk 15 MB/s, we gave it 20 to 60 of new data.
2. **A frame went to the device in pieces of 256 KiB, one after another.** Each waited out the whole queue. A busy decision log writes 12 MB/s, so its syncs grow without bound as the queue nears 21 ms (calculated).
3. **Long waits then opened more groups**, to judge by the coordinators' memory, which went from 2 GB to 8, and by 4 GB of discards. Each adds five logs to sync, and its first use writes about 0.5 GB of log and trail.

## Taking out the turns

On the real disk, with 9 GB written just before and 60 MB/s of new data beside, 2 million accounts and 42 s. Spells came at the start of every other run, and near the end of all.
So only the first two rows compare with each other, and the last two. *Prompt* mends the first fault.

| | p99 bought |
|---|---|
| As it was | 6,580, 298 |
| Prompt, and no turns | 3,336, 7,183 |
| Prompt | 477, 169 |
| Prompt, no turns, and no flush rests after a slow piece | 780, 546 |

That is weak evidence, but none of it is for taking the turns out. They stay. Slow freeing was not timed by itself.

## Each change, on a model

Spells differ too much to compare small changes. So one queue in front of the disk took 540 MB/s, and 10 µs a write, for 15 s of a run of 27, with 500,000 accounts.
It gave what the real collapse had: syncs of 100 to 200 ms, urgent flushes, new files of log, and coordinators that grew. Each row adds to the one above, and has two runs, in turns.

| | p99 bought | refused | bytes a checkout | coordinators, GB |
|---|---|---|---|---|
| As it was | 3,763, 1,404 | 4,022, 1,724 | 7,222, 7,356 | 5.4, 5.4 |
| **A frame of up to 2 MiB is one write** | 322, 632 | 560, 731 | 6,995, 7,157 | 4.0, 4.4 |
| **A decision group's flush is urgent** | 52, 61 | 86, 98 | 6,472, 6,476 | 2.1, 2.2 |
| A leader whose sync takes 30 ms asks for no more groups | 50, 51 | 83, 84 | 6,592, 6,521 | 2.1, 2.1 |

**Decision.** The two in bold. The flush is urgent only if at least half a checkpoint's worth has been logged, which at the peak is every one but a replica's first.
[The last row](a-slow-spell-fewer-groups.patch) had nothing left to prevent, and more groups do help where they bring other machines' disks. The model and the instruments are [a patch on top of it](a-slow-spell-switches.patch).

## Afterwards

Single runs of `355869b5`. Nobody gave up, and there was no election.

| | p99 bought | refused |
|---|--:|--:|
| The model, as above | 54 | 89 |
| Its spell lasts 30 s, in a run of 42 | 234 | 390 |
| That, and no more groups are asked for | 549 | 780 |
| Or an urgent piece waits 150 ms for its turn, not 50 | 143 | 219 |
| The full peak on the real disk, beside 30 MB/s of new data. The host took 6 to 17% | 496 | 559 |

The long spells went bad after 24 to 27 s, once shards' flushes had turned urgent. The longer wait deserves more runs, and has not been tried on a disk that is nearly full.
The last run had no spell: its syncs' p99s were under 20 ms. So **a busy host is a second cause of bad runs, and the remedies have not yet met a real spell together**.

## What is left

- Shards' flushes absorb the shortfall by falling behind, and their logs grow by 20 to 70 MB/s of new files meanwhile. The orders' memtables last about 25 s.
  Then those flushes turn urgent together, or their leaders stop taking work. Only fewer bytes would cure that, and **bytes, CPU and memory on a healthy disk were not cut**.
- A flush that has begun cannot be hurried without beginning again. If it could, patient ones could stand back further.
- A group's young trail is written even when the other groups have dropped theirs.
