# S3 refused the usual variables

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** An `http://` endpoint was refused, and `AWS_CA_BUNDLE` was ignored.

**Cause.** The library has variables of its own for both.

**Fix.** An `http://` endpoint allows plain HTTP, and the bundle's authorities are trusted.

**Test.** `test_s3_is_trusted_by_its_bundle_and_a_read_that_stalls_is_tried_again` in `tests/test_archive_upkeep.py`. The test against a real server no longer sets `AWS_ALLOW_HTTP`. The script is `testing/defects/s3-refuses-the-usual-variables.py`.
