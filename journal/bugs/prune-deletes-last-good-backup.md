# Pruning deleted the last good backup

**Found by** an independent check of backups and the feed.

**Seen.** With one bit changed in the second backup's last log file, `prune` removed the first, and nothing could be restored.

**Cause.** It read the base that stays and its first segment, but not the log up to the base's earliest instant.

**Fix.** It now runs the audit that a restore runs, up to that instant. [The design](../one-history-for-each-base.md) has the options.

**Cost.** It reads the log that was written while that base was taken.

**Test.** `archived_histories::no_damage_to_the_log_lets_pruning_take_the_last_base_that_restores`. The script is `testing/defects/prune-deletes-last-good-backup.py`.
