# A page waits for a key beyond its limit

**This is open.** No fix has been tried yet.

**Found** by an independent check of the fixes to the lock table.

**How it shows.** While a decision group is down, a scan gets 504 if any key of its range is in doubt, even one beyond its page.

**Cause.** A read waits for its whole span before it knows where its page ends. It could read up to the first held key, and wait only if the page gets there.

**Expected to fail:** [`page-waits-for-a-key-beyond-its-limit.py`](../../testing/defects/page-waits-for-a-key-beyond-its-limit.py).
