# A copy of the release's witness passed for an original

**Found** by an independent check of the fixes for lost commits.

A backup of the runtime directory that had been refreshed in place spoke for an old disk, and a seat was sold twice. The release's records name no file, and that copy was born before its record's date.

[The first bug's page](copied-witness-speaks-for-an-old-disk.md) has the fix and its tests. The script is [`witness-of-the-release-passes-for-an-original.py`](../../testing/defects/witness-of-the-release-passes-for-an-original.py).
