# Two table files that changed places gave old values

**How it showed.** Two runs of the same size were swapped on one replica. It started as sound, led, and answered with overwritten values until its scrub came by.

**Cause.** Each part of a run had a checksum, but nothing that a start or a read checked said *which* run the part belonged to.

**Fix.** A run's summary has a hash of all that precedes it, and the checkpoint has a hash of the summary, which every opening checks. A block that landed in the wrong
place would have done the same harm, so each part's checksum is also mixed with its offset and a number that the summary gives.

**Tests.** `crates/storage/src/table/tests/misplaced.rs`. Both fail on the old code.

**Cost.** A new format of runs and checkpoints, up to 30 bytes more for each run, and one short hash for each block that is read.

**Who tried to break it.** An independent check read it, and found nothing.

An independent check ran its script once more, unchanged, after the fix, and it passed.

A later independent check exchanged a leader's runs by name and by content, stopped and running, gave it a peer's run, and exchanged two pages and two log files. None of 8,000 reads was wrong. It rebuilt itself in four of the six cases. The runs differed a little in size, except in the case of the pages.
