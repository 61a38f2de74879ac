# The layout keeps every retired shard

**This is open.** No fix has been tried yet.

**Found** by a run of 500 splits and merges, after [their crash](splits-and-merges-overflow-the-feed.md) was fixed.

**How it shows.** Each split, merge and removed node stays in the layout. Over 500 rounds the largest node grew from 48 to 110 MB, and by arithmetic changes are refused after about 21,800.

**Cause.** Old feeds and archives name shards by their numbers, so none is forgotten or used again.

**Measured** over 526 rounds, with one decision group. A coordinator's threads level off at 26 by round 300, and a store node's never change.

| round | layout, KB | largest coordinator, MB | a node of another store, MB |
|--:|--:|--:|--:|
| 1 | 4 | 12 | 5 |
| 201 | 134 | 55 | 8 |
| 401 | 267 | 86 | 10 |
| 526 | 351 | 89 | 11 |

The catalog's log in memory accounts for 8 MB, and stops there. The rest has not been traced. In an earlier run, on an overloaded machine, round 438 missed the script's deadlines, and its logs were not kept.

**Expected to fail:** `test_a_split_that_is_merged_again_leaves_the_layout_no_larger`.
