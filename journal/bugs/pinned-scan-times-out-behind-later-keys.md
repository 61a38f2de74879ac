# A pinned scan times out behind later keys

**What you would see.** A scan at a pin gets 504 once its partition has about ten million later keys.

**What to do.** Use `store.scan`, or a longer timeout.

**Fixed in part.**

**Found** by an independent check of a box office under stress.

**How it shows.** A scan at a pin gets 504 once its partition has about two million later keys.

**Cause.** Each later key costs a search for an older version, which counts towards no limit. So the page never ends early with a cursor.

**Fix.** The scan's own cursor now passes a key's later versions, and a search is made only if an older one follows. On one loaded machine a million later keys took 4.75 s before, and 0.73 s after. Five million took 2.45 s.

**What remains.** The time still grows with the later keys, so by that measure a page gets 504 behind about ten million. The script demands under a second.

| option | verdict |
|---|---|
| End the page early, with a cursor | The manual promises that a read at one snapshot always answers the same, and that later commits count towards no limit. |
| Skip blocks that have only later rows | Each block's oldest timestamp would have to be in the index, which is a new format for runs. |

**Expected to fail:** [`pinned-scan-times-out-behind-later-keys.py`](../../testing/defects/pinned-scan-times-out-behind-later-keys.py).
