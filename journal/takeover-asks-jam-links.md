# A shard's new leader jams a slow link with repeated questions

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** On links of 100 Mbit/s, a shard that restarts with megabytes of unlogged commits does not serve again.

**Cause.** The new leader asks again for a page of commits that is still on its way. 8 GB were sent for 12 MB.

**Tried.** A rough change that backs off passed the script. It has not been reviewed.

**Expected to fail:** `testing/defects/takeover-asks-jam-links.py`.
