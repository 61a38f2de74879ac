# `verify` called an archive broken that was only being pruned

**Found by** an independent check of the operator's tools.

**How it showed.** Beside an archiver with `--keep`, it ended with "… is missing", as for a lost file.

**Cause.** It listed the bases once.

**Fix.** It looks again at its end. If the oldest have gone, it goes on with the rest and reads nothing twice, so it also names no instant that has been pruned. If all that it began with have gone, it says that.

**Tests.** `archive_upkeep::an_archive_is_verified_whenever_it_is_pruned_meanwhile`, and [the script](../../testing/defects/verify-calls-a-pruned-archive-broken.py).

**Cost.** None.
