# The archiver missed a hole in its log

**Found by** an independent check of the operator's tools. The archive's volume was away for 2 s, and the segments of that time went to the directory underneath. No later commit could be restored.

The cause, the fix and the tests are those of [archiver-misses-an-emptied-place](archiver-misses-an-emptied-place.md). The script is `testing/defects/archiver-misses-a-hole-in-its-log.py`.
