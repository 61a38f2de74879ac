# A page waits for a key beyond its limit

**Found** by an independent check of the fixes to the lock table.

**How it shows.** While a decision group is down, a scan gets 504 if any key of its range is in doubt, even one beyond its page.

**Cause.** A read waits for its whole span before it knows where its page ends.

**Fix.** When a scan is still blocked as its gateway repeats it, the shard notes the first unsettled key in the scan's direction, and reads the page. The answer counts only if the page ended before that key, both at the snapshot and in the reading that decides `stale`.
The keys before it were settled before the first row was read, so the usual argument holds for them. Otherwise the page is dropped, and the read waits again.

**Not chosen.** To try at once. A seat map in a sale nearly always has a held key, for a few milliseconds, and would be read twice.

**Cost.** Such a page comes after 0.4 s. One that does need the key is read in vain every 0.4 s.

**Tests.** `parked_keys::a_page_waits_only_for_the_keys_that_it_depends_on`, and [`page-waits-for-a-key-beyond-its-limit.py`](../../testing/defects/page-waits-for-a-key-beyond-its-limit.py).
