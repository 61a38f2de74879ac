# A leader that is late

**Problem.** One sick leader broke the five seconds, with every other node well. An independent attack found outcomes that took 7.3 s when a decision leader
had a twelfth of a core, and keys held for 7.2 s when a leader's traffic shared 8 Mbit/s with a second of queue. Such a leader is never silent, so only
[the placement policy](one-placement-policy.md) could move it, and that ran on the leader. It needed four round trips for its evidence, and the handover
needed another within 500 ms. Behind a second of queue, one leader began nine handovers and finished none.

**Decision.** Two mechanisms were mended, and none was added.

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
Without that, `late-followers-go-round` shows a group that commits nothing. [Large entries](majorities-that-did-not-serve.md) go in pieces, or they would make a healthy leader late.

## Measurements

In the simulator, with a sale every millisecond, the longest that an outcome or a key took:

| fault | before | after |
|---|--:|--:|
| The decision leader is behind 8 Mbit/s | 6.9 s | 0.8 s |
| The shard's leader is | not run | 0.8 s |
| The decision leader has a twelfth of a core, and was about 55% busy | 1.6 s | 1.6 s |
| The same, about 75% busy | 2.7 s | 2.4 s |

So the simulator does not reproduce the starved leader's 7.3 s. Its turns stay short, because it has no API threads to use up the quota.
