# Overload

*This design has been [replaced](admission.md). The page describes it as it was.*

**Problem.** Offered twice the peak, the untuned `medium` cluster committed 19,000 a second. Tens of
thousands of attempts were out at the shards, votes took over a second, attempts timed out and
started again, and the work done on them was wasted.

**Options.**

1. *A fixed bound on transactions in flight.* Any bound large enough to ride out an election is far
   too large for a standing overload.
2. *A window of attempts, and shedding by the queue's age alone.* By the time the head is old,
   the tail is three times as far away. At 1.5 s, 35,000 attempts in one run ran out of time.
3. *A window of what gets decided in 120 ms, a short queue, and clients that send little more than is
   answered.* It kept committing, but did not recover. Buyers ask again every second for ten, so an
   overload leaves a crowd twenty times the capacity, and newcomers stood in it. And a busy host that
   makes a commit take over 120 ms shrinks the window to its floor: we think that ruined one run at peak.
4. *The same with 200 ms, and fresh ids first.* This is what is there.

**How it works.** A burst may queue for eight windows or 1.5 s, in order, and nobody is turned away.
Beyond that it is an overload: the queue is kept to one window, and until 10 s after the last refusal,
ids older than half a second get a sixty-fourth of the window. That is 3 ms of work, so they use spare
capacity without making fresh ids wait, and no threshold has to suit both a fast and a slow network.
The client keeps a throttle for each kind, and ends the surplus before it is built or encoded.

[An outage is treated differently](after-an-outage.md).

An attempt that waits for an absent shard or a contended key takes no place in the window, or one of
those would shut everybody out.

**Measured.** `small` on three cores, the generator on others, `peak.toml`'s mix: 72,000 buyers a
second for 15 s, and then 8,000. One run each, while the machine had other work.

| | bought/s meanwhile | p99 in each second after it, ms | generator late, p99 | servers' memory |
|---|--:|---|--:|--:|
| option 3 | 17,000-23,000 | gave up, gave up, 8,562, 8,005 … 1,010, and 33 in the twelfth | 1,058 ms | 2.3 GB |
| option 4 | 19,000-24,000 | 223, 38, 43, 37, 34, 38 | 23 ms | 2.3 GB |

At peak on `brambleway`, killing a decision leader, pausing another and pausing the catalog's shed
nothing, and the longest wait was 1.6 s.

**The price.** After an overload, those who have waited longest are served last, and more of them give
up than would have to: under option 3 the crowd was served at 18,000 a second, and now at about 4,000.
A client whose clock is more than half a second behind counts as one of them. Reads are not shed in
favour of commits.

**Wrong guesses.**

- We expected turning a request away to be nearly free. Its decoding and planning come first.
- We first ended an overload after half a second without a refusal. Throttled clients cause such gaps,
  so it kept turning back into a burst, with a long queue.
- A turn took only 512 requests ([why](real-networks.md)). That puts the queue in front of the node,
  where nobody is told and nothing is ranked. It now takes 4,096. After 10 s without a majority at
  30,000 a second, waits were usual again 6.5 s after the restart.

## Three times its capacity

`small` on three cores of a virtual machine, and the generator on the other five. A machine's *best* is the highest
step of 3 s, each a tenth above the last, that it carried: 28,000 to 56,000 bought a second, on six noisy machines.
Then it was offered a multiple of that for 20 s. The rate counts those who came in the fourth to the tenth second.

| offered | runs | rate as a share of the best: median (range) | a second under 50 ms, within 5 s of the end |
|---|--:|--:|--:|
| 1.1 times | 10 | 103% (71 to 108) | 10 runs |
| 3 times the buyers, and the reads of its best | 10 | 95% (80 to 120) | 9 runs |
| 3 times both | 15 | **87%** (75 to 104) | 13 runs |

So the goal of 90% is met only if the reads do not triple too. They are not shed, and we infer that they take
the missing tenth. The servers held at most 2.3 GB, and a request that was turned
away heard so within 141 ms. Until the crowd has left, the p99 stays at 30 to 50 ms, with single seconds above.

**A collapse that this found.** On the fastest machine, commits all but stopped for 8 s in the middle of an overload:
5 a second, after 60,000. Checkpoints run at a low priority and rest after each slow write, so on cores
that were never idle they starved. The orders' table grew overfull, and 345,000 attempts were refused as busy. Now a
checkpoint that finds twice its share in memory is *urgent*, and so are those that follow it closely. On that
machine, one run each: 199,058 busy and 5 elections before, 8 and none after.
