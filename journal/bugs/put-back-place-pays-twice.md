# A restore paid twice after an archive's place went back

**Found by** reading the audit, and then by an independent check of upgrades and healing.

**Seen.** Two archivers shared a place, which went back a few seconds while one was paused. The other wrote the lost segments anew, with other bounds, and the first went on from its own. `verify` passed, but an account that had been paid 276 was restored with 369.

**Cause.** The archiver checked only that its last file was there, and the audit only that the numbers followed on.

**Fix.** The audit holds each segment's beginning against the last one's end, and ends the base where they differ. The archiver begins a new chain if its last file now ends otherwise. `head` notes that end, so the file is read back only if somebody else has written. One that is stopped while it lacks a base tries for ten seconds to take it, and otherwise warns.

**Cost.** One small read for each segment. If all this happens between an archiver's look and its write, only the audit notices, and the instants up to the next base are refused.

**Test.** `archived_losses::a_segment_that_does_not_follow_on_ends_the_base_and_calls_for_another`. The script is `testing/defects/put-back-place-pays-twice.py`.
