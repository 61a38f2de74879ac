# Answering a repeated scan from memory

**Problem.** `doors-open.toml` missed its goal of 50 ms in every second. **It now costs 9% less CPU, and still misses.**

**How we knew where to look.** On 32 cores the disk was quiet, with writes of 0.3 ms. The three open decision leaders' threads were 0.72 to 0.84 busy, and no shard's passed 0.40.
But the largest use of the shared cores was the seats leaders': 40 µs a checkout, against 24 at the peak. Their profile was a scan's: walking, decoding and encoding up to 300 rows, 25,000 times a second.

**Decision.** A leader keeps 16 MiB of encoded pages, each until a commit writes in its partition. A page is kept only if it was read in one slice, and saw no version after its snapshot.
A read still waits for undecided attempts, and a kept page counts towards its limits as its rows would.

| option | verdict |
|---|---|
| Encode rows straight from the table | Not built. We guessed that it would halve a scan, and each store type would need a second encoder. |
| Patch a kept page at each commit | Not built. Only a block that is selling would gain, and each sale would pay. |
| Keep pages at the gateway | It would still have to ask the shard whether they have changed. |

`doors-open.toml` on `brambleway` with `--accounts 1000000 --time-scale 0.2`, on 32 cores, in turns, with clean audits. The second build also had the two patches that lost,
[for logs](a-disk-that-falls-behind.md) and for flushes, which do their work on other threads than the leaders'. The third is the second with `codegen-units = 1`.

| | `fc4a6990` | with recent pages | and as one unit |
|---|---|---|---|
| Seats leaders, µs a checkout | 42.3, 40.8, 39.9 | 24.3, 23.9, 24.7 | 23.9, 22.7, 23.2 |
| All servers | 171, 169, 167 | 154, 154, 154 | 151, 147, 149 |
| Bought: median, ms | 29, 40, 24 | 26, 24, 29 | 30, 19, 23 |
| Bought: p99 | 88, 83, 52 | 49, 48, 83 | 57, 39, 45 |
| Refused: p99 | 107, 104, 67 | 63, 62, 106 | 74, 53, 60 |
| Reads: p99 | 92, 82, 53 | 47, 49, 75 | 53, 44, 47 |

The waits' ranges overlap. A scan that is never repeated now pays for one more copy, which was not timed.

## Other traffic

One run each of `d786d35b`, on 32 cores, with clean audits. The variants are of `peak.toml`, with a million accounts, for 10 s.

| | p99 bought and refused, ms | the three busiest decision leaders' threads |
|---|---|---|
| `doors-open.toml` for 14 s, as the first run on a new machine | 531, 463; from its sixth second, 34 to 66 | 0.71 to 0.74 |
| Six times the reads | 51, 94 | 0.83 |
| Skews of 1.0, 1.5 and 1.2 for accounts, events and blocks | 41, 72; 73 buyers gave up | 0.87 to 0.88 |
| A fifth of the buyers interactive, and a quarter colliding | 48, 97 | 0.91 |

## What else was tried for the stores' CPU

At the full peak their leaders take 71 µs a checkout, flushes and merges 24, followers 9 and logs 3. None of these was kept.

| tried | result |
|---|---|
| One code generation unit | 3% less CPU, above. The build took 284 s beside two others, where the usual one takes 87 alone. |
| The program's code in huge pages that all nodes share (`MADV_COLLAPSE`, and segments aligned to 2 MiB) | Core threads took 0 to 5% less, in two pairs side by side on a crowded machine. That method cannot tell 3% from nothing. |
| Zstandard with a hash table of 4,096 entries | 1 to 14% quicker, for up to 2% more bytes: under 1 µs a checkout. |
| Zstandard with longer steps between searches, and Huffman coding forced on | Orders pack a quarter quicker for 3% more bytes, but payments and seats grow by a fifth. |
| Prefetching a flush's rows ([patch](recent-pages-flush.patch)) | No gain showed. With large orders, flushes took 80, 88 and 88 µs against 81, 97 and 74. |

**Wrong guess.** We expected most of a cold turn's fixed cost to be the translation of its code's addresses. Huge pages would then have saved much more.
