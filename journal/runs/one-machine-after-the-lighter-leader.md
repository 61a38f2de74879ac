# The peak on one machine, after the decision leader was lightened

Each of three sittings had a fresh virtual machine of 32 AMD EPYC cores with one disk, and the shape `brambleway`. Each build used its own generator. Rows are in the order in which they ran.
Times are in ms. *Bought*, *refused* and *reads* are p99s, and *syncs* is the worst p99 among the stores and coordinators. CPU (µs) and bytes are the servers', for one checkout.
*Host* is the share of the cores that the host took.

## The full peak

`ledgerline bench workloads/peak.toml --shape brambleway`, on the third machine. **Three of the six runs collapsed, and one of those was the new build's.**

| build | bought/s | median | bought | refused | reads | gave up | CPU | bytes | syncs | memory, GB | host | host, over the whole command | audit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `1b5930d4` | 81,250 | 13.7 | 28.2 | 46.4 | 21.9 | 0 | 203 | 6,584 | 5.6 | 24.6 | 0.1% | 2.2% | passed |
| `f7c2f21` | | | | | | some | | | | | | 6.8% | unknown |
| `1b5930d4` | | | | | | some | | | | | | 16.5% | unknown |
| `f7c2f21` | 81,214 | 52.8 | 134 | 200 | 139 | 0 | 244 | 7,712 | 45 | 19.8 | 0.6% | 0.4% | passed |
| `1b5930d4` | 81,241 | 15.5 | 85.1 | 115 | 50.6 | 0 | 189 | 6,696 | 11 | 26.1 | 1.8% | 1.0% | passed |
| `f7c2f21` | 59,454 | 502 | infinite | infinite | infinite | 1,315,748 | 235 | 5,649 | 1,180 | 24.3 | 6.6% | 4.6% | **failed**: locks older than 5 s |

The blanks are a mistake in the script that summarised the reports. It printed each infinite p99 as 309 digits, and only the end of the output was kept. The audits' verdicts were lost with the rest, and the runs were not repeated. This much survived:

- In `1b5930d4`'s run, the last eight seconds had p99s of 4.6 to 9.0 s. In at least seven seconds before them, enough buyers gave up to make the p99 infinite.
- In `f7c2f21`'s, at least seven such seconds came before the last 24, in which the p99 fell from 8.5 s to 0.3, and rose again to 4.3.

The host's share over the whole command was measured outside the machine, and includes loading and auditing. It makes the host the first suspect for the new build's collapse.
That is not shown: a slow disk, or flushes that fell behind while taking turns, would have left the same remains.

## What flushes' turns cost

The same with `--accounts 3000000 --time-scale 0.5`, on the first machine. *No turns* is `ab39d0c6` without `96bb37fe`. Every run bought about 81,270 a second and passed its audit, and nobody gave up.

| build | median | bought | refused | reads | CPU | bytes | syncs | memory, GB | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `2e0bedf7` | 14.3 | 27.3 | 59.0 | 27.1 | 180 | 6,554 | 9.2 | 14.9 | 0.2% |
| `ab39d0c6` | 12.2 | 20.5 | 40.5 | 16.3 | 186 | 6,548 | 5.6 | 15.6 | 0.1% |
| No turns | 11.6 | 19.4 | 39.2 | 15.8 | 183 | 6,558 | 5.6 | 15.2 | 0.0% |
| `ab39d0c6` | 12.4 | 21.0 | 40.7 | 16.8 | 187 | 6,526 | 6.1 | 15.7 | 0.2% |
| No turns | 11.4 | 19.2 | 38.6 | 15.5 | 181 | 6,571 | 5.1 | 15.3 | 0.0% |
| `2e0bedf7` | 12.5 | 23.1 | 53.0 | 23.0 | 163 | 6,546 | 5.6 | 15.0 | 0.0% |
| No turns | 11.9 | 19.9 | 39.9 | 15.9 | 185 | 6,547 | 5.6 | 15.2 | 0.1% |
| `2e0bedf7` | 13.0 | 23.6 | 54.3 | 23.4 | 166 | 6,579 | 5.6 | 14.9 | 0.1% |
| `ab39d0c6` | 11.8 | 20.0 | 39.4 | 16.1 | 184 | 6,537 | 5.6 | 15.8 | 0.1% |

By the medians, `ab39d0c6` takes 13% off `2e0bedf7`'s p99 for those who bought, 25% for the refused and 30% for reads, and uses 12% more CPU.
Turns cost about 1 ms of p99 and 0.5 GB. They are meant for a slow disk, which these runs never met, so their gain at the peak is still not measured.

## Reads through an idle leader

On the second machine, with `--accounts 3000000`. *Without* is `1a5e68b2` less `848e9988` and `be156a60`. Every audit passed, and nobody gave up.

`peak.toml --time-scale 0.2`, which bought 81,300 a second:

| build | median | bought | refused | reads | CPU | bytes | syncs | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `1a5e68b2` | 30.0 | 120 | 164 | 106 | 206 | 8,089 | 11 | 4.3% |
| Without | 16.0 | 52.1 | 79.3 | 49.5 | 172 | 6,927 | 9.2 | 4.6% |
| Without | 23.7 | 118 | 172 | 119 | 176 | 7,233 | 18 | 9.9% |
| `1a5e68b2` | 15.2 | 34.7 | 53.8 | 25.9 | 185 | 6,890 | 9.2 | 0.2% |
| `1a5e68b2` | 14.3 | 24.8 | 46.6 | 20.2 | 194 | 6,827 | 7.7 | 0.3% |
| Without | 12.8 | 29.1 | 54.2 | 27.0 | 173 | 6,821 | 11 | 0.1% |

`doors-open.toml --time-scale 0.3 --read-scale 3 --set block_skew=0.6`, which bought 51,000 to 52,000 a second, with the generator 5 to 20 ms late at its p99:

| build | median | bought | refused | reads | CPU | bytes | syncs | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `1a5e68b2`, with 4 elections | 305 | 4,733 | 4,928 | 8,205 | 170 | 5,409 | 29 | 8.7% |
| Without | 339 | 2,870 | 3,534 | 7,684 | 165 | 5,743 | 25 | 7.0% |
| Without | 218 | 1,452 | 1,998 | 3,378 | 161 | 5,440 | 23 | 0.1% |
| `1a5e68b2` | 188 | 998 | 1,073 | 2,676 | 161 | 5,095 | 23 | 0.2% |
| `1a5e68b2` | 60.6 | 304 | 361 | 389 | 153 | 4,275 | 11 | 0.0% |
| Without | 46.8 | 219 | 260 | 220 | 150 | 4,293 | 7.7 | 0.0% |

That workload overloads both builds, so sending reads to one leader is not its cause. The idle leader was worse in two pairs of three, by far less than the runs differ among themselves.
At the peak it costs about 20 µs a checkout. Only the last pair had a quiet host for both, and there it had the lower p99s and the higher median.

## Beside an archive

`testing/drills/archive.py BINARY plain archive --seconds 20`, with `1a5e68b2` on the second machine. Every run bought 81,300 a second and passed its audit, and nobody gave up.
The archiver took 0.10 cores, and wrote 47 to 48 MB/s.

| run | median | bought | nodes' cores | syncs | host |
|---|--:|--:|--:|--:|--:|
| Plain | 14.8 | 148.7 | 17.03 | 18 | 7.3% |
| Archive | 12.8 | 26.6 | 16.91 | 13 | 1.0% |
| Archive | 12.7 | 24.3 | 17.68 | 10 | 0.1% |
| Plain | 12.5 | 22.4 | 17.89 | 8 | 0.2% |
| Plain | 11.1 | 17.9 | 16.44 | 6 | 0.1% |
| Archive | 11.4 | 21.5 | 16.44 | 12 | 0.0% |

The goal is at most 15% more of each. The CPU meets it, within 1% in every pair. The p99 is 8% higher by the medians, but the disturbed first run flatters that: the two quiet pairs give 8% and 20%.
The archive shared the nodes' disk, and their syncs were slower beside it in both.

## Left out

These sittings had no time for the drills `restore`, `backup` and `copies.py`, or for `--own-ids`, `surge.toml` and `doors-open.toml` as it is written.

## Three later runs, of `9945ee3a`

These were made because a collapse's audit had been lost. No other build took turns with them. Every audit passed, and the generator ran late in each.

| run | p50 | p99 bought | p99 refused | gave up | CPU, µs | the host took |
|---|--:|--:|--:|--:|--:|--:|
| The full peak | 19 | 1,790 | 3,523 | 4 | 214 | 4% |
| A million carts beside the peak, with kills | 4,744 | infinite | infinite | 2,660,835 | | 10% |
| The full peak | 66 | 894 | 1,184 | 0 | 220 | 11% |

Away from the kills, the carts lapsed 2,962 ms late at p99.

So three of five full peaks were bad, where `7f749728`'s worst of three was 113 ms. `f7c2f21` also collapsed on busy hosts, but **a regression is not ruled out**.
The carts' good runs came before the flushes' turns (96bb37fe), the slow freeing (a70da5c6) and the leader's further threads. The cause was [found later](../a-slow-spell.md).
