# A leader that is late

**Problem.** One sick leader broke the five seconds, with every other node well. An independent attack found outcomes that took 7.3 s when a decision leader
had a twelfth of a core, and keys held for 7.2 s when a leader's traffic shared 8 Mbit/s with a second of queue. Such a leader is never silent, so only
[the placement policy](one-placement-policy.md) could move it, and that ran on the leader. It needed four round trips for its evidence, and the handover
needed another within 500 ms. Behind a second of queue, one leader began nine handovers and finished none.

**Decision.** The two mechanisms that failed were mended.

- *Followers count only timely messages as signs of life.* Each message echoes the last tick that its sender had heard of. If that is over 300 ms old, the
  message is still logged and answered, but the follower's 250 ms run on. The usual pre-vote follows, and the leader takes no part.
- *A handover is one message.* The order to stand follows the last entry at once, and the heir obeys if that entry has arrived.

## Options

All but the last were argued, not built.

1. *The leader steps down when its round trips are long.* It cannot tell whether its followers are any better, and they go on hearing its queue for a second.
2. *Followers depose a leader whose log makes no progress.* An idle group makes none, and a late leader makes some.
3. *Followers drop late messages.* It is the least code. But a follower on a slow link would never catch up, and it may be the only one left.
4. *Late messages are obeyed, and count for nothing.* Chosen.

If every link is slow, each successor would be late too. So a follower that still hears a late leader ignores pre-votes that are late themselves.
Without that, `late-followers-go-round` shows a group that commits nothing. [Large entries](bugs/majorities-that-did-not-serve.md) go in pieces, or they would make a healthy leader late.

## Wrong guesses

- **That only a sick leader is late.** A swamped one reads its followers' messages late too: 7 of 400 `rush` runs had an election with no fault. So a leader
  that is busy for half of the time says so, and is excused. At first only its own work counted. With three clusters side by side on eight cores, far beyond
  what they could carry, that gave 4 and 4 elections in two runs, against 1 and 0 with lateness ignored. Counting the wait for a core as well gave 4 and 0, two of them handovers.
- **That one threshold suits heartbeats and pre-votes.** A heartbeat's echo includes the wait for that heartbeat, and a pre-vote's does not. With members 325 to 350 ms apart,
  each found its leader late and itself timely: an independent attack counted 69 elections in 65 simulated seconds. A pre-vote must now be answered within 200 ms, and eleven
  round trips from 250 to 400 ms gave none. So followers that were over 200 ms from each other did not replace a late leader, [until they compared](bugs/distant-followers-keep-a-sick-leader.md).
- **That the starved leader had the same trouble as the one behind a queue.** It was seldom late for long enough. Its health, logged in each round, showed the cause: it waited
  100 to 500 ms and its followers under 15 ms, but the policy ignored any follower that queued for a core twice as long as it worked. On one shared machine nearly all do.
  That exemption is gone, since a follower is already judged by what its machine would do with the leader's work. Proof against a slow leader now takes four rounds there too, not eight.
- **That four rounds take 0.8 s.** A starved leader's took 300 to 500 ms each, and it left after 2.3 s. An overdue round now counts double.

So a leader that queues for a core still has to send one message to leave, unless it falls silent.

## Where the buyers' other seconds went

A successor led after 0.55 s, yet buyers waited 1.9 to 3 s. The Rust client timed each call from its first send, so the wait for the failed leader looked like an
overload. It then allowed its backlog 16 calls at a time for a second. A trace showed just that: 1.2 s at 16, while answers took 9 to 21 ms. Now a resend starts the clock
again, and a change of coordinator ends the overload.

## Measurements

In the simulator, with a sale every millisecond, the longest that an outcome or a key took:

| fault | before | after |
|---|--:|--:|
| The decision leader is behind 8 Mbit/s | 6.9 s | 0.8 s |
| The shard's leader is | not run | 0.8 s |
| The decision leader has a twelfth of a core, and its followers a third | 5.3 s | under 3 s |
| The same, with followers that have a whole core | 1.6 s | 1.6 s |

`cargo xtask chaos --shape medium --sick starved,narrow` tries each fault twenty times on real processes, at the attack's rates. It fails if a key is held, or a buyer waits, for over 3 s.
**On `e48e47f` the sick leader leaves and keys are freed in time, but buyers' waits fail that test.**

| fault | where | tries | longest key | buyers' longest wait |
|---|---|--:|--:|---|
| 8 Mbit/s, decision and shard leaders in turn, 0.3 of peak | Three machines, each a whole cluster on 8 cores | 23 | 1.2 s | 0.5 to 2.4 s, and **once 3.4 s**, for a shard's leader |
| The same, shard leaders only, with the client tracing its gate | Four such machines, on busier hosts | 40 | 1.3 s | Median 1.7 s. **Eight over 3 s, and up to 6.2 s** |
| A twelfth of a core for a decision leader, every 12 s at the full peak | 54 machines, while 108 others were started and loaded nearby | 20 | 1.4 s | **230,084 of 23 million gave up** after 10 s, in three spells. The audit was clean. |

Earlier tries shared 32 cores with builds and simulations, at a load average of 30 to 75. Every one had one election. In three of the four in bold, the machine was overloaded before the fault.

| fault | rate | longest outcome in each try, s | longest key, s |
|---|---|---|--:|
| 8 Mbit/s, decision and shard leaders in turn | 0.3 of peak | 1.2, 2.4, **3.1**, 0.7, 1.1, 1.8 | 1.6 |
| A twelfth of a core | half of peak | 2.0, **5.7**, **3.1**, 1.6 | 2.4 |
| A pause | half of peak | 1.0, 1.6, **buyers gave up** | 2.9 |
| 5% of writes are 200 ms late (an earlier draft) | a tenth of peak | 1.0, 1.0 | 0.6 |

## What still fails: the client's backlog

This has [since been fixed](a-window-for-each-client.md).

In the slow tries that we read, the shard had a new leader 1.4 to 1.6 s after the fault. The rest of the wait was inside the Rust client. The stall had left 1,500 to 3,000 calls in each gate's
backlog, and the gate lets a backlog out only while answers are about as prompt as usual. On a machine with little to spare they never are. One trace shows 16 calls at a time for 2.3 s, and others 20 to 200,
while newcomers used a tenth to a half of their own window. We did not trace the 54 machines, and suspect the same there.

Three cures were tried as throwaway switches, on shard leaders. None helped, so none was kept.

| variant | tries | median wait, s | over 3 s |
|---|--:|--:|--:|
| As it is | 40 | 1.7 | 8 |
| Pauses between resends are shorter, where a call holds no pass | 30 | 1.9 | 9 |
| The backlog may grow during an overload, if half of the newcomers' window is free | 20 | 1.8 | 4 |
| Both | 20 | 2.7 | 9 |
| As it is, in turns with the next line | 15 | 1.7 | 2 |
| A backlog of up to 8,192 may use the newcomers' window | 22 | 2.2 | 6 |

The first four lines ran on different machines, which differed more than the variants did. The last two took turns on the same ones.

**Wrong guess:** that the room in the newcomers' window was spare capacity. These machines had little, so sending the backlog sooner only lengthened the queues. Serving all calls oldest first should
shorten the longest wait, but calls for a shard that is away would then keep everybody else out. That was not built. The likely cure is a backlog for each shard, or none in the client at all.
