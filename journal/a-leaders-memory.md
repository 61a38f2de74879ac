# A shard leader's maps and index, and one busy payee

**Problem.** One account was to take 300,000 credits a second, and a checkout to cost much less. **Both are missed.** One account
now takes about 235,000, where it took about 215,000. The CPU of a whole checkout did not measurably change.

**How we knew where to look.** A throwaway rig ran twelve shards in one thread, with waves as at the peak and the cache flushed between them.
A quarter of a seats leader's time was the memtable's binary search, which read each key from the buffer. A saturated payee's leader spent a
fifth of its time in B-trees of attempts, which moved whole holders, and a quarter copying and allocating.

## What changed

- **Abbreviated keys** (`b05d9d7`). A family's keys lie in leaves, each with a shared prefix and four further bytes of every key.
  A large family no longer copies each key into a B-tree.
- **Rings for attempts** (`ca702ca`), since they come and go nearly in order. Branches and holders are boxed, so nothing large moves. A commit frees
  each key as it writes it. All credits have the same bound, where each amount had its own.
- **A finish preloads the next 16 holders** (`f0db12a`).

| µs of the leader's turns for each branch, without sockets | `11ef4ae` | now |
|---|--:|--:|
| three seats | 19.5 | 15.1 |
| the same, with seat maps being read | 23.9 | 19.8 |
| a leg of a payment, among 300,000 accounts | 16.2 | 16.2 |
| an order | 11.5 | 11.4 |
| a credit to one payee, 420 in a wave | 7.3 | 4.7 |

Both builds shared one core of a crowded machine, so only the ratios mean much. An earlier pair of runs gave ratios within 0.06 of these.

On an otherwise idle machine of 32 cores, with builds taking turns. The credits came from other shards' payers, 2,800 at a time, for 8 s, and were
not audited. The payee's leader was at least 97% busy in every run.

| median (range) | before | after |
|---|--:|--:|
| credits a second, five runs, against `11ef4ae` | 215,000 (179,000 to 217,000) | 235,000 (223,000 to 262,000) |
| the same, three runs, against `a4cf180`, before the last changes to leaves | 189,000 (162,000 to 226,000) | 260,000 (219,000 to 263,000) |
| servers' µs a checkout in those runs: `peak.toml`, a quarter as long, 3 million accounts | 213 (208 to 234) | 213 (210 to 213) |

## What lost

| tried | result |
|---|---|
| Preloading the locks and the memtable's families too (`0df7f00`) | 6% of a seats branch and 3% of a payment: under a hundredth of a checkout, for four more methods. |
| A vector of leaves | A split moved all the later leaves, and the test of large families failed. |
| A ring for a counter's pending additions | Not timed alone. It would allocate for every payer, who has one. |

**Wrong guess.** We expected payments to gain as seats did. Their time is the first touch of a family and of a block, and no search is involved.

## What is left

- **The payee.** What remains is spread over decoding, four allocations, two rows and compression, and none is above a tenth. We think that
  300,000 needs one branch for a wave's credits, which changes the protocol and the feeds.
- **Waking up.** In one profile of an overloaded machine, 45% of the stores' core threads' time was in the kernel, and followers took a third of that whole.
  A follower wakes for its tick, for heartbeats and for pings, each on its own. Letting a tick ride on a heartbeat might save 3 µs a checkout (estimated).
