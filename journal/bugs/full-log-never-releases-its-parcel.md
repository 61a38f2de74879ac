# A log that filled up behind a live parcel was never cut

**Fixed** before any release. **Found** by [reading](../runs/breaking-parcels.md), and then staged in the simulator. It has not been seen on real processes.

**How it would show.** A decision group would decide nothing for good, even after a restart. No answer was wrong.

**Cause.** A leader proposes nothing once its log is at its bound. That wait used to end by itself, since members secure and cut a log without any further entry. But no log is cut beyond a live [parcel](../fewer-bytes-in-the-decision-logs.md), and only an entry can release one.
New work is refused at three quarters of the bound, which leaves 64 MiB on the smallest memory budget. Up to 128 MiB of transactions may have been admitted by then, and 48 MiB may have to be logged again.
So it took a stalled shard, and 256 MiB of log in the few seconds before that shard's bodies were whole.

**Fix.** The bound holds back no entry while the log is secured right up to a live parcel. New work is still refused, so the log overshoots by no more than those amounts.

**Tests.** `naming::a_log_that_reaches_its_bound_behind_a_live_parcel_is_cut_all_the_same`, and the planted bug `full-log-awaits-its-own-release`.
