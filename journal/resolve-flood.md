# A flood of `resolve` calls starved the oldest

**How it showed.** While `resolve` calls arrived faster than a leader could log them, another client got no outcome for 9 s or more.

**Cause.** Of the calls that a gateway held, the newest always went first, so one that missed its moment was never sent.

**Fix.** Resolves that have waited for half a second have every second place, oldest first. In the script the slowest outcome then took 1.7 s.

**Test.** `an_overdue_resolve_goes_though_newer_ones_keep_coming_faster_than_there_is_room`.

**Cost.** While there are such calls, new resolves have three places in eight, not seven. Commits keep their one.

**An attempt that failed.** Giving every second place to the oldest, however young, passed the script too. But it spent a slow leader's time on callers who were about to give up,
and `rush` seed 5000000902505 missed the five seconds by 300 ms.

**What is left.** A flood can still fill a gateway, which then answers 503 until there is room. Ask with a timeout of a second or more.

**Checked.** No independent check has tried to break it yet.
