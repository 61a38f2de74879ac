# A shard whose disks hang fills the coordinators' memory

**What it did.** While a shard can log nothing but goes on selling, the coordinators grow by about what is written to the other shards. If that shard then restarts, it takes about a second for each gigabyte to serve again.

**Fixed.** Nothing was lost. **Found** by [an independent check](../runs/reading-bodies-back.md) of [heads apart from bodies](../heads-apart-from-bodies.md). c05bddb9 has the growth too. The slow takeover was new.

**Cause.** A feed counts only its own bodies, but keeps each whole entry that has one. So its limit of 48 MiB bounds neither memory nor what a takeover must unpack.
A checkpoint saves only the feed's own bodies, and leaves the entries where they are.

**How it shows.** Six coordinators, and sales of one seat with an order of 4 MB that packs well. The seats' disks hang. Then their nodes and the decision leader are killed, and the seats' nodes start again.
Each row is one run, on four cores of a busy machine.

| build | hang, s | orders, MB | leader, MB | followers, MB | next sale, s |
|---|--:|--:|--:|--:|--:|
| c05bddb9 | 12 | 1,112 | 1,559 | 1,197 | 0.6 |
| `f298a201` | 12 | 1,068 | 1,437 | 35 | 1.9 |
| `f298a201` | 50 | 4,620 | 5,955 | 39, and up to 4,898 in the takeover | **5.5** |
| with the fix | 50 | 4,200 | 231 | 48 | 0.7 |

With 532 MB of orders that do not pack, each follower held 650 MB.

**A wrong guess.** The first runs sent the large orders apart from the sales. Few entries then had both, and nothing showed.

**The fix.** A feed keeps whole only its newest 32 MiB of entries, and copies its own bodies out of older ones as each new entry arrives.
A follower then unpacks what it applies, as in c05bddb9, but only while a shard is that far behind. To trim at each checkpoint was not tried: entries that pack well bring none on.

**Tests:** `a_feed_that_nobody_drains_keeps_few_of_other_shards_bodies` in `feeds.rs`, and [`hung-shard-fills-coordinators.py`](../../testing/defects/hung-shard-fills-coordinators.py).
