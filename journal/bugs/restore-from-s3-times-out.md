# A restore from S3 timed out

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** At a steady 12 Mbit/s a restore failed after 30 s. So did one whose single request stalled.

**Cause.** The library gave each request 30 s in all, and we let it try again only within 15 s of the first try.

**Fix.** A read has no limit while bytes come, and is tried again after 15 s of silence. A write has 30 s and the time that its bytes take at 16 KiB/s, and a backup waits for it.

**Cost.** A failure is reported after 40 s, not 15. A write of 8 MiB that stalls is tried again only after nine minutes.

**Test.** `test_s3_is_trusted_by_its_bundle_and_a_read_that_stalls_is_tried_again` in `tests/test_archive_upkeep.py`. The script is `testing/defects/restore-from-s3-times-out.py`.
