# The archiver missed an emptied place

**Found by** an independent check of backups and the feed.

**Seen.** With its files gone, it went on writing bases that could never be read, and its alert stayed quiet.

**Cause.** It read `identity` only at its start.

**Fix.** It looks for the identity and for its last segment before it writes the next. Without the identity it writes nothing, so its hold stands still and the alert fires. Without the segment, or the newest base, it takes a new base. `archive release --id` ends the alert of an archive that is gone.

**Cost.** Two small reads for each segment.

**Rejected.** To write the identity again would put an unmounted volume's archive on the root disk, where the next mount hides it.

**Test.** `archived_histories::an_archiver_writes_nothing_while_its_files_are_away_and_then_leaves_no_gap`, and the one after it. The script is `testing/defects/archiver-misses-an-emptied-place.py`.
