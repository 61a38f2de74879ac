# After new keys the archiver ran on, and archived nothing

**Found by** an independent check of the operator's tools.

**How it showed.** After a rolling `rekey` every call got 401. The archiver never ended, so its supervisor never restarted it.

**Cause.** It reads its token and its cluster file once, and takes every failure for a passing one.

**Fix.** It exits with 1 once no coordinator has taken a hold for ten seconds, if its token is being refused or its cluster file has new keys or addresses. With a new authority, it never gets as far as a 401.
Reading the files again was dropped: the token may come from the environment, which only a restart renews.

**Tests.** `an_archiver_that_new_keys_have_shut_out_ends_so_that_it_can_be_restarted` in `crates/cli`, and [the script](../../testing/defects/rekey-stalls-the-archiver.py).

**Cost.** An archiver whose file has another address for any node also ends during the next outage of ten seconds, and its supervisor must keep trying until the cluster is back.
