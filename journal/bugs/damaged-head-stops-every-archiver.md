# A damaged head stopped every archiver

**Found by** an independent check of the operator's tools.

**Seen.** With one bit changed in `head` or in the last log file, every backup to that place failed.

**Cause.** An archiver needed both in order to start.

**Fix.** It writes `head` anew from the files that there are, and begins a new chain after a damaged or missing segment. `verify` goes on naming that segment until it is pruned.

**Test.** `archived_histories::an_archiver_goes_on_after_damage_to_the_head_or_the_last_segment`. The script is `testing/defects/damaged-head-stops-every-archiver.py`.
