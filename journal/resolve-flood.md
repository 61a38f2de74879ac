# A flood of `resolve` calls starves other callers

**This is fixed only in part.** It costs time, and has given no wrong answer.

**How it showed.** While `resolve` calls arrived faster than a leader could log them, another client got no outcome for 9 s or more.

**Cause.** Of the calls that a gateway held, the newest always went first, so one that missed its moment was never sent.

**The part that is fixed.** Resolves that have waited for half a second have every second place, oldest first. In the script the slowest outcome then took 1.7 s.

**Test.** `an_overdue_resolve_goes_though_newer_ones_keep_coming_faster_than_there_is_room`.

**Cost.** While there are such calls, new resolves have three places in eight, not seven. Commits keep their one.

**An attempt that failed.** Giving every second place to the oldest, however young, passed the script too. But it spent a slow leader's time on callers who were about to give up,
and `rush` seed 5000000902505 missed the five seconds by 300 ms.

**What is left.** An independent check flooded each of twelve coordinators with two million patient calls a second in all, and outcomes still took 9.0 s. Most other callers never reached
the queue: a group's places in a gateway go to whoever comes first, and the flood held them all. Those that did had timeouts of 500 ms, and were never the oldest. The script fails too if its flood has timeouts of 30 s: the slowest outcome took 12.2 s. A cure must share the places, and the order of
release, among connections, of which the gateway knows nothing today. That has not been tried.

**Expected to fail:** the recorder's `flood-everywhere`, in `tests/test_known_issues.py`.
