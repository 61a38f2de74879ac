# A pinned scan times out behind later keys

**Open. Found by** an independent check of a box office under stress.

**Seen.** A page of 10 rows at a pin takes 2.8 s behind 1,000,000 later keys of its partition, and gets 504 behind 2,000,000.

**Cause.** A scan searches the versions of each later key, and those count towards no limit.

**Not tried.** The page could end early with a cursor. But an interactive transaction's check compares a page at two snapshots, and relies on its end depending on visible rows alone.

**Test.** `testing/defects/pinned-scan-times-out-behind-later-keys.py` is expected to fail.
