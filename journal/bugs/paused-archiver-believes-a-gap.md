# A paused archiver took log for lost that another had archived

**Found by.** An independent check of archives.

**How it showed.** Two archivers shared one place, and commits named parcels. One that was paused for a few seconds said "decision-0 no longer has the log that is next,
so a new base is needed", and sent their hold back for a round. The archive had no gap, and no base was taken.

**Cause.** The other had moved the hold, so the parcels after the paused one's tail were released, and it was refused that log. An archiver learns that it has been passed
when it loses a segment's number. But this one had read nothing, so no segment was due, and it believed the refusal.

**Fix.** An archiver that is refused first reads the archive's head. Unless that shows its tail to be the last segment, it appends its draft at once. If the number is taken,
it goes on from the other's tail, and is refused again if the gap is real. If the number is free, it believes the gap. That costs one look at the head for each refusal.

**Test.** `a_paused_archiver_takes_no_log_for_lost_that_another_has_put_in_its_place` in `testing/sim/tests/scripted/naming/archived.rs`.
