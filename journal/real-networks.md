# What a real network changed

Until now all nodes had shared one machine. These runs had 3 coordinators and 39 store nodes on 14
virtual machines, 2 to 5 ms apart. Every figure is from one run, and the hosts were noisy.
[scaling.md](../docs/scaling.md) has the conditions and the final figures.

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

**Chosen.** A turn takes 512 requests ([now 4,096](overload.md)). The rest wait, or are turned away, on the API's threads, and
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

**Chosen.** The last, wherever a leader finds its followers *far*. The gain is modest, and it is not
free. At 20,000 a second one pair of runs showed none. With 15 nodes on each machine the extra packets
cost as much as was won: a median of 46 ms, against about 42 when most leaders were still thrifty.

**Wrong guesses.**

- *Far* first meant that the usual round took three times the usual sync. But a resting leader noticed
  its syncs late, so it measured them as slow and went on resting: most shards never switched. The
  quickest round and the quickest sync do not depend on the pace.
- We suspected BBR's pacing of the long tail. CUBIC gave the same waits.
- We expected packet loss and one-way partitions to expose the TCP timeouts. They needed no change.
