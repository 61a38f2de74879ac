# Following many groups

**Problem.** [On 54 machines](where-the-time-goes.md) every coordinator's core thread was 0.7 to 0.8 busy from 80,000 checkouts a second on, with a tenth of the load each.
The sockets also moved to their own thread and back 160 times in two minutes.

**Every gain below is from the simulator.** [Runs on separate machines](long-ticks-on-separate-machines.md) have since changed when ticks are long, and how long.

## Where the time goes

Twelve real coordinators led eleven groups at 5,000 checkouts a second, on four crowded cores. So nearly all of this is fixed cost.

| part of the core threads | % |
|---|--:|
| System calls for sockets | 17 |
| Encoding and decoding messages, mostly envelopes | 12 |
| Framing, checksums and receipts | 8 |
| Replicas hearing envelopes: the guard has 4, and Raft 1.5 | 10 |
| Replicas' turns and frames | 15 |
| Waking the logs' threads | 5 |
| Notaries and timestamps | 2 |
| Leading, and applying entries | 9 |
| The rest | 22 |

No part is worth a rewrite, and nearly all of them are paid for each message. So we counted messages.

## A model of the 54 machines

The simulator now charges a coordinator for its writes, envelopes and disk jobs, if asked (`testing/sim/src/cluster/packets.rs`).

```sh
cargo run --profile sim -p ledgerline-sim --example waits -- 80000 2400 11 1500 20 SLOWDOWN
```

That is eleven groups of twelve and 50 shards, round trips of 3 ms, and 20 µs a write, which is a guess. It gave threads that are 0.69 busy and 60,000 syncs a second, where the machines had 0.7 and 45,000 with fewer groups open.
A slowdown of 3 makes the metered work that of 240,000 checkouts a second, with the bytes and the waves of 80,000. The model has no couriers, no thread for the sockets and no stolen cores.

**Rounds of confirmation outnumbered appends and acknowledgments together:** each group had four in a tick, at 22 messages each.

- A leader with a tenth of the load has waves of under 256 messages, so it did not count as busy, and each abort had its own round.
- A round followed nearly every sync of the leader's. Any parcel under way called for one. So did followers that lacked the last replicated entry, which five of twelve always do at that moment.

[A patch](following-many-groups-switches.patch) has a switch for each change, and takes the shards to be far from the start. Each row is one run of half a second. Waits are in ms, from a commit's arrival to its decision, and leave out the tally's 10.

| slowdown 1 | rounds' messages a second | packets | thread | mean wait | p99 |
|---|--:|--:|--:|--:|--:|
| Before | 124,000 | 236,000 | 0.69 | 27.5 | 49 |
| A round only for the sync that has the parcel | 111,000 | 229,000 | 0.67 | 27.7 | 49 |
| That, and a follower may lack two entries | 83,000 | 219,000 | 0.65 | 27.6 | 49 |
| **Those, and one round in a tick for aborts** | 58,000 | 207,000 | 0.62 | 27.1 | 53 |
| The first two, and no round for a parcel while all eleven keep up | 76,000 | 215,000 | 0.64 | 27.4 | 49 |
| Only one round in a tick, and no entry every half tick | 102,000 | 224,000 | 0.65 | 28.7 | 53 |
| That, and no second entry for late votes | 100,000 | 219,000 | 0.64 | 31.2 | 57 |

A parcel keeps its round: it needs ten members, and the real machines had two slow ones.

## Long ticks

All but the rows marked "before" have the bold row's changes.

| slowdown | round trip | tick | syncs a second | packets | thread | mean wait | p99 |
|--:|--:|---|--:|--:|--:|--:|--:|
| 1 | 3 | As it is | 61,000 | 207,000 | 0.62 | 27.1 | 53 |
| 1 | 3 | 2.5 times | 35,000 | 127,000 | 0.46 | 27.2 | 57 |
| 3 | 3 | Before | 53,000 | 183,000 | 0.86 | 32.8 | 61 |
| 3 | 3 | As it is | 54,000 | 171,000 | 0.84 | 32.3 | 61 |
| 3 | 3 | Twice | 36,000 | 147,000 | 0.62 | 35.1 | 61 |
| 3 | 3 | **2.5 times** | 33,000 | 124,000 | 0.52 | 28.9 | 57 |
| 5 | 3 | Before | 41,000 | 124,000 | 0.93 | 47.6 | 90 |
| 5 | 3 | **2.5 times** | 29,000 | 115,000 | 0.70 | 37.5 | 74 |
| 3 | 9 | As it is | 50,000 | 166,000 | 0.82 | 61.5 | 115 |
| 3 | 9 | 2.5 times | 30,000 | 127,000 | 0.53 | 67.1 | 131 |

**Wrong guess.** We meant to lengthen ticks by degrees. But twice was worse than both of its neighbours, probably because it has one entry and no room for a whole commit before that.
So there are two lengths. The 2.5 is fitted to this model's round trip, and with one of 9 ms it costs a tenth.

## Decision

- **Once five groups are busy, a wave of 32 messages is paced like a large one,** and its aborts share one round.
- **If the thread is then 0.8 busy for 0.3 s, ticks are 2.5 times as long,** and waves may be twice as large. That ends after 2 s below 0.45. It waits for a full thread because it is no gain where the shards are far.
- **The sockets move only after 0.3 s, and return only after 5.** If they returned because threads queued for cores, they stay for 30 s. That queueing caused the flapping is an inference from the rule, which had no other likely exit.

With the rules left to themselves, slowdown 1 gave a thread of 0.60 and a mean wait of 28.5, before the shards counted as far. Slowdown 3 gave 0.69 and 30.7, since only some leaders reached 0.8.

Twelve real coordinators with `--own-ids`, at 3,200 a second on four cores that compilers shared, **showed no clear change.** In turns, the medians were 100, 139 and 98 ms before, and 115, 125 and 108 after.
They followed the CPU that the cluster got, and every audit passed. No thread there can be 0.8 busy.

All of these only delay messages, so no outcome depends on them.

**Not built.** A round could ask only the quickest seven followers, for a third fewer of its messages, but two slow ones would then cost 25 ms. Envelopes could leave out marks that have not changed,
but the guard's proofs rest on every message having them. Groups share a packet whenever they share a turn, and [spacing the turns lost](pacing-by-distance-and-cores.md#the-runs).
