# A page of a whole store changed at one snapshot

**Found** by an independent check of the stores' operations.

**How it showed.** A `timer.scan` of a store gave three timers. After writes to other partitions, the same read at the same snapshot gave none, and another `next`. No timer was missed by one who paged to the end. Pages of an export had the same fault.

**Causes.** A page ended at the 11,024th partition that was in memory, or after 200,000 rows, whether the snapshot saw them or not. And its cursor was the next row of the table, which could be a later one.

**Fix.** A page lists further partitions when it has been through the first. It counts only visible rows, and its cursor is just after the last of those. So a full page always has a cursor, and the next may be empty.

**What remains,** and is in the reference:

- A page still ends after 200,000 rows that its snapshot does not see. Without any bound, an export under an old pin could time out on the same page for ever. The first bound was a million, and an independent test saw pages of 2.1 s, against 0.44 s before.
- A page of timers [does not wait](timer-scan-waits-for-other-keys.md) for other keys. If it ends after 200,000 rows, one that is created or deleted just then can move its end by that row.

**Not chosen.** A fixed range of hashes for each page. That is exact, but a small store would give mostly empty pages, and no one size suits both it and a large one.

**Cost.** A page may pass twice as many rows as before. One that is passed over is now decoded, and looked up at the snapshot if it has changed since.

**Tests.** `stale_pages::a_page_ends_where_it_did_whatever_is_written_after_its_snapshot`, and [the script](../../testing/defects/timer-scan-changes-at-one-snapshot.py).
