# A new shard spoiled the archive

**Found by** an independent check of backups and the feed.

**Seen.** After a split or a new store while the archiver was held up, `verify` said intact, and every later instant failed to restore. Earlier ones listed undone commits without operations.

**Cause.** A segment named the layout from before its log was read, and `verify` did not look at shards.

**Fix.** The archiver fetches the layout again after reading. A reader that meets an unknown shard moves on to the archive's first layout that has it, which also mends old archives. If there is none, `verify` and `restore` both end there.

**Cost.** One more small request for each segment.

**Test.** `archived_histories::a_segment_may_have_a_shard_that_is_newer_than_its_layout`. The script is `testing/defects/new-shard-spoils-the-archive.py`.
