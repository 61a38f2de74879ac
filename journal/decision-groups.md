# How many decision groups

More groups spread the coordinators' work. They also split every batch, so there are more syncs,
messages and wake-ups for the same checkouts.

We ran `peak.toml` at `be6a027` on [the usual machine](runs/benchmarks.md), in turns, with
`--rate-scale 0.5 --time-scale 0.1 --accounts 100000` and the shape
`coordinators=12,groups=N,seats=2,payments=2,orders=2` (9 coordinators for two groups, which cannot
occupy 12). Every run bought 40,500 to 40,600 a second and passed its audit. Times are in ms.

| groups | p50 bought | p99, the worse of bought and refused | coordinators' cores | busiest node's |
|--:|--:|--:|--:|--:|
| 2 | 8, 8, 9 | 27, 24, 24 | 3.5 | 1.3 |
| 4 | 9, 11, 13 | 24, 67, 294* | 5.0 to 5.2 | 1.0 |
| 8 | 15, 15, 18 | 365*, 351*, 324* | 7.0 to 7.2 | 0.8 to 0.9 |
| 12 | 21, 18, 25 | 224*, 36, 100* | 7.5 to 8.2 | 0.7 to 0.8 |

\* The generator itself was 40 to 209 ms late at p99, and we do not know why. Trust the medians.

On one machine fewer is better, as long as the leaders keep up: each doubling costs nearly two
cores. Two groups win at this rate. `brambleway` keeps four, because at its full rate each has the
load that each of the two had here, when a leader's node was already using 1.3 cores. With one
forced write, two groups at the full rate had a p99 of 104 ms against four groups' 54, in one run each.

Our first try was at the full rate (`f25c775`, a million accounts), in the belief that more groups
would help there. The limit was a payments leader instead. Four groups bought 80,600 and 80,800 a
second at a p99 of 2.2 s. Eight bought 29,200 and 80,200, and twelve 23,400 and 27,300, with
elections and about half a million buyers giving up in each collapse. The host was busy (68 and
107 s of wait in the two rounds), and admission has been [reworked](admission.md#the-first-design-one-window-and-ids-ranked-by-date) since.

## On machines of their own

With twelve coordinators on twelve machines, four groups leave eight machines nearly idle, while the four leaders' machines run short of packets. These are single runs of `peak.toml` on
54 virtual machines with TLS, 3 million accounts and clean audits, on `80d7315` or with only the client changed. Waits are in ms, as median / p99 bought / p99 refused. Runs of one setting differ by about a fifth.

| groups | replicas | waits | commits a second in `surge.toml` |
|--:|--:|---|--:|
| 4 | 3 | 22 / 64 / 98, 25 / 75 / 108, 24 / 101 / 129 | 163,000, 152,000 |
| 8 | 3 | 19 / 51 / 81 | |
| 11 | 3 | 16 / 42 / 68, 20 / 49 / 83, 17 / 49 / 77, 22 / 61 / 95, 23 / 81 / 111 | 231,000, 230,000, 240,000 |
| 4 | 5 | 22 / 58 / 94 | |
| 8 | 5 | 26 / 86 / 117 | |
| 11 | 5 | 25 / 81 / 116, 29 / 83 / 122 | |

**Decision.** `init` gives each coordinator's host one group to lead. The gain at the peak is modest, but the cluster's best rate rises by nearly half, and a failed leader holds up an eleventh of the buyers
and not a quarter. Local shapes kept four, because on one machine the groups share the cores. They [now have the same groups](bugs/coordinator-majority-is-not-enough.md) as real clusters.

`init` also chooses five replicas wherever they fit. Only five keep the promise of five seconds when any two of twelve coordinators fail. **Wrong guess:** that they cost nothing. With four groups that held, since the extra followers
ran on idle machines. With eleven every machine leads and follows, and the median rises by about a quarter. We ranked the promise above that. Later runs in turns, on `97ab23f`, showed no clear difference: medians of 17, 26 and 20 ms with five, and 20 and 19 with three.

With 11 groups, waves every 45 µs for each peer gave 23 / 58 / 96, and every 250 µs 21 / 60 / 91. Neither is better than the 110 that we have.
