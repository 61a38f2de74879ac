# The archiver missed the loss of its runs

**Found by** an independent check of the fixes to backups.

**Seen.** `runs`, or the older part of `log`, was removed under a running archiver. It took no new base and raised no alert, and nothing could be restored.

**Cause.** It watched only `identity`, the last segment and the list of bases.

**Fix.** Every 2 s it also looks for the newest base's layout, its first segment and four of its pieces, other ones each time. If one is missing, it takes a base. Listing `runs` so often would cost more as the data grows.

**Cost.** Up to six more requests to the place every 2 s. One missing piece of a 100 GB base can take two hours to find. A file that is taken from the middle of the log is found only by `verify`.

**Test.** `archived_losses::an_archiver_whose_base_has_lost_files_takes_another`. The script is `testing/defects/archiver-misses-the-loss-of-its-runs.py`.
