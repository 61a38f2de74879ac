# A halted group spoiled the archive

**Found by** an independent check of the fixes for old majorities. It came with [the logging of the catalog's terms](restored-catalog-changes-snapshots.md), and was in no release.

**How it showed.** While the archiver was behind, a decision group was put back on old disks, and halted. The newer disks were put back. A restore at the last of 100 sales then had about 50, and gave no warning.

**Cause.** The halted leader logged a watermark for the catalog's new term. That says that the log has every commit so far, and the archiver copied it.

**Fix.** A leader that is held up does not follow the catalog. It costs nothing.

**Tests.** `old_majorities::a_halted_group_fetches_no_timestamp`, and [the script](../../testing/defects/halted-group-spoils-the-archive.py).
