# Pruning trusted the archiver's clock

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** A clock a minute behind made `prune --before` remove a later sale. One 25 hours ahead made `--keep 24` remove every base but the newest.

**Cause.** Bases were dated by the machine that took them, and `--keep` counted back from that machine's present.

**Fix.** A base is dated by the first second that the catalog logged after its earliest instant. A backup's log may end before that. Then its last logged second must be over, and the archiver's clock must agree too. `--keep` counts back from the last date in the archive.

**Cost.** An archive that stands still is no longer pruned as time passes.

**Test.** `pruning_goes_by_the_clusters_dates` in `tests/test_archive_upkeep.py`. The script is `testing/defects/prune-trusts-the-archivers-clock.py`.
