# A restore trusted the clock of the machine that ran it

**Who found it.** An independent check of the operator's tools in 0.4.

**How it showed.** `restore` ran on a machine whose clock was 30 days ahead. For all that time the new cluster answered 410, in place of `cancelled`, to `resolve` of a new id that had no outcome, and added decision groups took no id. That should last three hours.

**Cause.** Ids are in doubt until three hours after the restore. The restore stored its own date for that in every decision group, in case the new coordinators' clocks were behind. So one clock outside the cluster outvoted all of them.

**Fix.** A restore reads no clock. It stores the archive's last date. At its first tick each group raises that to the date that a majority of the clocks have reached, so the doubt still does not shrink if they later go back.

| option | why it lost, by argument |
|---|---|
| Believe the restoring machine if it is within three hours of the coordinators | One wrong clock could still double the time. |
| Take a stored date back whenever most clocks are behind it | It would mend clusters that 0.4 restored. But it could not tell them from one whose clocks have gone back, where `cancelled` might then be said of a sale that the old cluster made. |
| Print the date, and warn | The restore cannot know that its clock is wrong. |

**Tests.** `tests/test_restore_clock.py`, and `the_doubt_after_a_restore_neither_follows_a_fast_clock_nor_shrinks_with_slow_ones` in `decision/outcomes.rs`.

**Cost.** If most of the new coordinators' clocks are behind when they first start, the doubt now ends three hours after their date or the archive's end, whichever is later. A right clock on the restoring machine used to cover that case too.
A cluster that 0.4 has restored keeps the date that it was given, until that date has passed or it is restored again.
