# A segment did not follow on from the last

**Found by** reading the audit. It was then shown in the simulator, and not on real processes.

**Seen.** A place lost its last segment, and a second archiver wrote that anew, with another end. The first went on from its own version. `verify` listed instants whose log had some entries twice. It could as well have lacked some.

**Cause.** The archiver checked only that its last file was there, and the audit only that the numbers followed on.

**Fix.** The audit holds each segment's beginning against the last one's end, and ends the base where they differ. The archiver begins a new chain if its last file now ends otherwise. `head` notes that end, so the file is read back only if somebody else has written.

**Cost.** One small read for each segment.

**Test.** `archived_losses::a_segment_that_does_not_follow_on_ends_the_base_and_calls_for_another`.
