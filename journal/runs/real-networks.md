# What a real network changed

These runs were on 3 to 39 virtual machines, mostly 2 to 6 ms apart. Every figure is from one run, and
the hosts were noisy. The first two sections are from when a commit took two forced writes.
[many-machines.md](many-machines.md) has the conditions and the final figures.

## An outage that outlasted its cause

**Problem.** At 30,000 checkouts a second, a third of what the cluster could carry, the coordinators
lost their majority for 10 s. Buyers ask again every second, so ten times the usual requests met the
new leaders. Neither the simulator nor the chaos runs offer that much load.

| | outcomes known, after healing | usual waits again |
|---|--:|--:|
| As it was | over 25 s | not before the next fault, 28 s later |
| With admission control, which was being written for overload | 5 s | 18 s |
| With the two changes below as well | 1.6 s | 5 s |

**Cause.** Admission bounded the attempts under way, but a turn took every waiting request, up to
32,768. Turns grew past 100 ms, an attempt needs five of them, and so the admitted work crawled
while the thread was busy turning the rest away. The gateway added to it: it sent each of up to
100,000 waiting calls again every 400 ms, and all at once to a new leader.

**Chosen.** A turn takes 512 requests ([now 4,096](../admission.md#the-first-design-one-window-and-ids-ranked-by-date)). The rest wait, or are turned away, on the API's threads, and
`resolve` goes first. The gateway sends at most 50,000 calls again in a second. The two were not
measured apart. Backing off each call's resends was the first idea, and was dropped unbuilt: it
would slow a lone call's recovery, to cure something that only a crowd causes.

## Thrift is wrong at a distance

**Problem.** A leader kept one entry under way, rested between entries, and sent to one follower first.
That saves syncs, which one machine is short of. Here syncs were plentiful, and each wait for the last
batch added half a round trip to a step.

| bought/s | | p50 | p99 bought | p99 refused | syncs/s |
|--:|---|--:|--:|--:|--:|
| 5,000 | one batch at a time | 26 | 57 | 67 | 18,000 |
| | four entries, eight batches of timestamps | 22 | 40 | 47 | 32,000 |
| 81,000 | one entry, with rests and a partner | 49 | 93 | 123 | 5,000 |
| | three entries, no rests | 38 | 86 | 125 | 22,000 |
| | and both followers at once | 39 | 70 | 119 | 31,000 |

With one forced write only decision groups matter. At 39,000 a second on three machines, the median and
p99 of the step that logs a decision were:

| one entry, one follower first | one entry, both followers | three entries | six entries |
|--:|--:|--:|--:|
| 7.7, 18 | 6.1, 18 | 3.8, 10 | 3.8, 10 |

**Chosen.** Three entries and both followers, always.

**Wrong guesses.**

- A leader used to decide whether its followers were far, from the quickest round that it had seen. On a
  2 ms network, one decision group of four still wrote only 126 entries a second, where the others wrote 300 to 480.
- We suspected BBR's pacing of the long tail. CUBIC gave the same waits.
- We expected packet loss and one-way partitions to expose the TCP timeouts. They needed no change.
- Sending every branch at once saves a round trip, and one run showed a median of 15 ms against 19. But
  when the two ways took turns within one run it was 20 against 21, with no better p99, and a loser
  then touches every store. Asking all three catalog replicas for timestamps gained nothing either.

## A cold cache deposes leaders

**Problem.** After a power cut of every machine, one payments shard went through eight terms in 14 s.
Payments look up a random account for each branch, and a reboot empties the page cache. We inferred that a
new leader took the whole backlog in one turn, a disk read at a time, sent no heartbeat for half a
second, and left the same backlog to its successor.

| three machines, 39,000 a second | usual waits again, after the restart | gave up |
|---|--:|--:|
| As it was | 14 s | 45,482 in the run |
| With the payments' files read by `cat` at the start, in an earlier cut of that run | 8 s | |
| With both changes below, two cuts | 5 and 7 s | 0 |

**Chosen.** A shard's leader takes 512 messages in a turn ([now 2 ms of work](../resumable-work.md)), and the rest wait in order. And a node that finds
no witness, so has been rebooted, reads its newest gibibyte in the background. The two were not
measured apart. Reading blocks on other threads would be the full cure for data larger than memory.

## Runs that later ones replaced

- On 39 machines of 4 cores, with two forced writes (`967770a`), `peak.toml` bought 81,278 a second at a median of
  44 ms and a p99 of 130. A decision leader's 30,000 packets a second doubled its round trip, from 2.3 to 4.8 ms.
- On nine machines that lost up to 5 cores each to their hosts, its p99 was 163 and 345 ms (`7930e1d`, `92f2eb6`), and
  up to a million buyers gave up in a run of three power cuts. [What was done about that](../admission.md#the-first-design-after-an-outage).
- One run on three machines filled their 8 GiB disks. The nodes exited, as they should, and it has no audit.
