# Two stalled archivers silenced the alert

**Found by** an independent check of the operator's tools.

**How it showed.** Two archivers shared a place that had failed. Nothing was archived for 250 s, and the archive's age stayed at zero.

**Cause.** They hold the log under one number, and had stopped one segment apart. Each repeat changed the hold, which counted as a move.

**Fix.** A leader remembers the holds that were taken back, and does not return to one. The lower stays in force, so no log is lost, and any new index is a move as before.

| dropped | why |
|---|---|
| Only a higher index is a move | Every second repeat is higher. A high-water mark would change what replicas store. |
| Ignoring a lower index | An archive that was put back from a copy needs it. |
| Sending no hold while the place fails | The same call asks for watermarks, and two archivers that lack a base also stand at different places. |

**Tests.** `archive_upkeep::two_archivers_that_have_stopped_at_different_places_do_not_pass_for_one_that_moves`, and [the script](../../testing/defects/two-archivers-silence-the-alert.py).

**Cost.** None. A new leader remembers nothing, so the age starts again once after each election.
