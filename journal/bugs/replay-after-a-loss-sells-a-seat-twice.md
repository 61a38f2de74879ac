# A replay after a loss sold a seat twice

**Found by** an independent check of the fixes to backups.

**Seen.** A shard lost Ann's seat, and Bob bought it. After a restore to before the loss, every line of `undone.jsonl` committed, so both had paid and nothing was aborted.

**Cause.** A line's checks are inferred from what the earlier lines wrote. That holds only while the list is whole, and of one history.

**Fix.** The replay tells the list where a gap, a break or a shard's halt is. After that, each read is `unchecked`, no version is replaced by a value, and `restore` warns. A halt is enough, unless the shard has said that it lost nothing, since [an election can hide](election-hides-a-loss-from-the-audit.md) whether the loss was accepted.

**Cost.** An operator must judge every later interactive line, even one that read only other shards. The log does not have the values that were read.

**Test.** `archived_losses::a_restore_tells_which_undone_commits_follow_a_shards_loss`, and `every_read_after_a_loss_or_a_gap_is_unchecked` in `undone.rs`. The script is `testing/defects/replay-after-a-loss-sells-a-seat-twice.py`.
