# What a copy costs buyers

## The problem

The p99 must stay within twice the usual while copies run. [The drill](../testing/drills/copies.py) gave [2.6 times](runs/healing-and-growing.md#what-a-copy-costs) at 25,000 checkouts a second, and we blamed unpaced copies.
**No pace that we tried gained much.** But a decision group stood still for up to 50 ms as its new member joined, before any byte was copied.

All runs on real processes had the drill's cluster, with TLS, and with the generator on the same eight cores. Other work shared the machine and its disk. Each is one run, with a clean audit. Waits are in ms.

## The suspects

| suspect | what we saw |
|---|---|
| The copies' threads | Three copies at once took 0.11 and 0.18 of a core in their two seconds, whose p99s were 49 and 47. The calm median was 85. |
| New layouts, of which a move makes two or three | The turn that takes one up used 0.4 ms at the median, and 3.4 at most. |
| Installing a decision group's copy | One turn of under 4 ms |
| The source's thread | At about 110 MB/s, a shard's leader went from 0.14 of a core to 0.21, 0.23 and 0.24. |
| The disk's queue | A third more at the median, on a slow disk: see below. |
| Chance | In one run of the drill on the nodes of `a1c49abf`, 14 of 53 *calm* seconds were over twice their median. The copies' cost came out as 1.46. The drill takes the worst of four to seven seconds, so on such a machine it mostly measures the noise. |
| **A member's joining** | See the next section. |

## A joining member stopped its group

To get out of the noise, we made 21 moves in one run, at 10,000 a second and with the data in memory. Calm seconds had a p99 of 17 at the median and 25 at worst.
Those with a copy had 20 at the median, but one had **59**. Its reads were quick, the generator was on time, and no turn was long. Three decision groups had just got a member each.

In a group of five, the news of a rejoining has every replica [renew its links](../crates/replica/src/guard/hearsay.rs), and what is under way on them is dropped. That is meant to cost a round trip or two.
But the leader sent a dropped entry again only after the answer to its next heartbeat, and those are 50 ms apart. Any coordinator that came back from a reboot did the same.

**Decision** (`7a6c9f80`). The leader asks again at once. It sends only what it would have sent a tick or two later, so no rule and no message has changed.
`five::no_sale_waits_for_a_heartbeat_because_a_replica_joins` sells one seat after another while a wiped member comes back. Every other seed has large entries.

| in its first 24 seeds | runs with a wait over 10 | longest |
|---|--:|--:|
| Before | 20 | 52.5 |
| **As kept** | **0** | **3.7** |
| Without a probe on each link that the leader renews | 18 | 52.3 |
| Without one for a follower that has dropped an ordinary append | 14 | 49.0 |
| If a large entry still counts as on its way, once the peer has renewed the link | 6 | 49.7 |
| Without repeating the round of confirmation | 0 | 3.8 |

The last matters when a second member is away, since the leader's own disk must then count. In the 16 seeds with that scene, 8 waited over 10 without it, and up to 43. With it the longest was 4.2.
A probe for each stale message that the leader receives gained nothing, and was left out.

## The drill afterwards

These are all of its runs with that change, at 25,000 a second. Nobody gave up.

| cores | calm: median, worst | with shards' copies | with a decision group's | the worst over the calm median |
|---|--:|--:|--:|--:|
| 8 | 45, 77 | 68, 83, 67, 48 | 44 | 1.84 |
| 8 | 31, 60 | 49, 42, 35 | 45, 58 | 1.87 |
| 16 | 23, 41 | 40, 21, 25 | 20, 21 | 1.78 |
| 8, on a cluster that `f7c2f21` made | 32, 69 | 32, 33, 36 | 48, 41 | 1.50 |

The goal is met with little margin, and the worst calm second is about as bad. The runs were not in turns with the earlier build, so they do not show what the change gains on real processes.

## Pacing, which was not kept

A follower of an orders shard was wiped again and again, with each design in turn. These are the median and the worst of the seconds' p99s.

| | the real disk: 25,000 a second, 500 to 1,250 MB | MB/s | [a modelled disk](what-slows-a-sync.md) of 140 MB/s: 20,000 a second, 100 to 400 MB | MB/s |
|---|--:|--:|--:|--:|
| Calm | 43, 181 | | 25, 29 | |
| **From the leader, unpaced, as it is** | 39, 72 | 98 to 134 | 34, 39 | 55 |
| [From a follower](what-a-copy-costs-follower.patch) | 41, 66 | 121, 131 | 31, 39 | 62 |
| The same, with [1.5 MiB a tick](what-a-copy-costs-rate.patch) | 45, 1,025 | 52, 58 | | |
| From a follower, [standing back](what-a-copy-costs-rests.patch) as a flush does | | | 28, 36 | 41, 48 |
| From a follower, with an urgent turn and shorter rests | | | 31, 36 | 26, 38 |

We do not know what caused the 1,025. Unpaced copies stayed within twice the calm median, and every pace lengthens the time for which a group is a replica short.

A follower as the source takes all of the cost off the leader's thread. But leaders are chosen for being quick and followers are not, so the patch needs a trial, and a way back to the leader.
It passes the scripts and 150 seeds, though one script pauses the leader on the assumption that it is the source. It is worth taking up if a leader whose thread is nearly full must give a large table.

No table over 1.3 GB was copied. At these speeds, two minutes allow for one of about 10 GB (calculated).
