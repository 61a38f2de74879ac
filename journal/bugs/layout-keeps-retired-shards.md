# The layout keeps every retired shard

**This is open.** No fix has been tried yet.

**Found** by a run of 500 splits and merges, after [their crash](splits-and-merges-overflow-the-feed.md) was fixed.

**How it shows.** Each split, merge and removed node stays in the layout. Over 500 rounds the largest node grew from 48 to 110 MB, and by arithmetic changes are refused after about 21,800.

**Cause.** Old feeds and archives name shards by their numbers, so none is forgotten or used again. The growth of memory, and from 29 to 41 threads, has not been traced.

**Expected to fail:** `test_a_split_that_is_merged_again_leaves_the_layout_no_larger`.
