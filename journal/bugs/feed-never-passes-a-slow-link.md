# The feed never passes a slow link

**This is open.** No fix has been tried yet.

**Found** by an independent check of public bug reports and outside documentation.

**How it shows.** Below about 6 Mbit/s, a consumer that is behind gets no page of the feed, and `export` makes little progress.

**Cause.** The other clients allow 3 s for a whole page of up to 2 MiB, however steadily its bytes come.

**Expected to fail:** [`feed-never-passes-a-slow-link.py`](../../testing/defects/feed-never-passes-a-slow-link.py).
