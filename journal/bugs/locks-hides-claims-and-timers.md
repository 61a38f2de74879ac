# `locks` left out claims, and misnamed timers

**Found** by an independent check of the stores' operations.

**How it showed.** A claim that waited for seats was not listed, nor were seats that had been marked for one. A waiter for a timer had a partition that ended in U+FFFD, and a `t` before its key. The timer's holder was listed without it.

**Cause.** `describe` listed only waiters for a key, and printed hidden rows as they are stored.

**Fix.** Timers go by their names, and a waiting claim by its partition. Marked seats are listed as `voted`. Room in the log is described in brackets. A waiter at a timer's registrar is listed with no key, as a holder there always was: that shard knows only a hash of the name. An explanation no longer gives the partition `""` for a wait behind a transaction on many keys.

**Not chosen.** A new state for marks, which the `ledgerline` of 0.4 could not read.

**Cost.** None. The simulator's checks that keys come free now see marks and waiting claims too.

**Tests.** `claims::the_locks_show_marked_seats_claims_that_wait_and_timers_by_their_names`, and [the script](../../testing/defects/locks-hides-claims-and-timers.py).
