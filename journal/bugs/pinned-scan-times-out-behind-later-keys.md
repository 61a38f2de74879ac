# A pinned scan times out behind later keys

**This is open.** No fix has been tried yet.

**Found** by an independent check of a box office under stress.

**How it shows.** A scan at a pin gets 504 once its partition has about two million later keys.

**Cause.** Each later key costs a search for an older version, which counts towards no limit. So the page never ends early with a cursor.

**Expected to fail:** [`pinned-scan-times-out-behind-later-keys.py`](../../testing/defects/pinned-scan-times-out-behind-later-keys.py).
