# Renewed pins made a gap in the archive

**Found by** an independent check of upgrades and healing.

**Seen.** The archiver was down for under a minute, in which each of 1,024 pins was renewed. It then began a new chain, though the disks had room.

**Cause.** Each order about a pin logs all the pins, here 150 KB. The catalog kept only 64 MiB of its log.

**Fix.** It also keeps all of its last day, within the same room as a decision group. The day goes by each machine's clock.

**Cost.** The catalog's trail can take a twentieth of a disk. An order still logs every pin.

**Test.** `the_catalog_keeps_all_of_its_last_day_and_some_of_what_is_older`. The script is `testing/defects/renewed-pins-make-a-gap.py`.
