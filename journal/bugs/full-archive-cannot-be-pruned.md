# A full archive could not be pruned

**Found by** an independent check of backups and the feed.

**Seen.** `prune` failed with "No space left on device", and `--keep` never got to prune.

**Cause.** Pruning began by writing `pruned/N`, and an archiver pruned only after it had written.

**Fix.** If that file cannot be written, the bases are removed from the oldest on, and it is written last. An archiver prunes beside its other work: at its start, after each base, and at least every ten minutes.

**Test.** `archived_histories::a_full_archive_can_be_pruned`. The script is `testing/defects/full-archive-cannot-be-pruned.py`.
