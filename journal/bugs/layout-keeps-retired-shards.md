# The layout keeps every retired shard

**What you would see.** Each split, merge and removed node stays in the layout. A coordinator grew from under 20 MB to 95 over 500 rounds, and to 242 over 1,000 hosts. By arithmetic, changes are refused after about 21,800 rounds.

**What to do.** Restore into a new cluster.

**This is open.** No fix has been tried yet.

**Found** by a run of 500 splits and merges, after [their crash](splits-and-merges-overflow-the-feed.md) was fixed.

**How it shows.** Each split, merge and removed node stays in the layout. A coordinator grew from under 20 MB to 95 over 500 rounds, and to 242 over 1,000 hosts. By arithmetic, changes are refused after about 21,800 rounds.

**Cause.** Old feeds and archives name shards by their numbers, so none is forgotten or used again.

**Measured** over 526 rounds, with one decision group. A coordinator's threads level off at 26 by round 300, and a store node's never change.

| round | layout, KB | largest coordinator, MB | a node of another store, MB |
|--:|--:|--:|--:|
| 1 | 4 | 12 | 5 |
| 201 | 134 | 55 | 8 |
| 401 | 267 | 86 | 10 |
| 526 | 351 | 89 | 11 |

In that run the catalog's log in memory accounted for 8 MB, and stopped there. In an earlier run, on an overloaded machine, round 438 missed the script's deadlines, and its logs were not kept.

**Measured again** on a release build of `8d7ad85c`, once each, with the steps of `splits-and-merges-overflow-the-feed.py` and `added-hosts-outgrow-the-handshake.py`.
No round missed a deadline. Both clusters were then killed, restarted and sold, the second with its latest cluster file and with its first. Memory is `RssAnon`.

| rounds | layout, KB | the three coordinators, MB | most threads | most open files |
|--:|--:|--:|--:|--:|
| 1 | 3 | 16, 13, 17 | 19 | 55 |
| 100 | 59 | 36, 34, 39 | 25 | 64 |
| 300 | 173 | 69, 62, 77 | 26 | 71 |
| 500 | 290 | 87, 95, 95 | 26 | 76 |
| restarted | 290 | 52, 43, 32 | 20 | 76 |

The hosts came and went a hundred at a time, in a secure cluster, within two minutes. Each had one spare, which was never started.

| hosts | layout, KB | the three coordinators, MB | most threads | most open files |
|--:|--:|--:|--:|--:|
| 0 | | 10, 10, 10 | 19 | 43 |
| 100 | 100 | 37, 36, 30 | 21 | 44 |
| 600 | 177 | 80, 148, 135 | 23 | 49 |
| 1,000 | 237 | 96, 238, 224 | 23 | 52 |
| 20 s later | 237 | 69, 242, 229 | 23 | 52 |
| restarted | 237 | 47, 44, 53 | 17 | 52 |

So threads are level, and memory is not. A store node grew from 4 to 13 MB over those hosts.

**Traced in part.** Heaptrack watched 80 hosts come and go, on a development build with the system's allocator. A follower of the catalog then had 5.6 MB in use, of which the largest part, 1.3 MB, was log entries.
Each change logs the whole layout. The leader had 9.1 MB: the same entries, and 4 MB of buffers in which layouts had been queued for peers.
That run was too short to explain the two coordinators that grew by over 200 kB for each host, or the open files.
The allocator is not the cause: with the system's, 1,000 hosts left 59, 224 and 214 MB.
The growth is about one layout for each host, and `Peer::dismiss` does not free a removed node's queues. To free them there is the first thing to try.

**Expected to fail:** `test_a_split_that_is_merged_again_leaves_the_layout_no_larger`.
