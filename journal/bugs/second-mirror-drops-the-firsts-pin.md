# A second mirror dropped the first one's pin

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** Two mirrors of one application fill two databases, and their first copies overlap. One that goes on for longer than `retention.versions_s` after the other has released the pin dies: "snapshot: is older than the versions that are kept". Its copy must begin again. No answer is wrong.

**Promise.** FEED-8: the mirror keeps all three stores in PostgreSQL. No document limits an application to one mirror.

**Cause.** `copy` in `mirror_to_postgres.py` calls its pin `mirror`, and releases that before and after. The advisory lock keeps apart only the mirrors of one database.

**Fix.** The pin is named by the database and the start of its server. A random name would leave a pin behind at each kill, and an application may have only 64.

The script then showed a second cause: one read that timed out ended the first copy. It now goes on from its last page.

**Cost.** None.

**Test.** `test_the_mirrors_of_two_databases_have_different_pins` and `test_the_mirrors_first_copy_outlasts_an_outage`. The script is [`second-mirror-drops-the-firsts-pin.py`](../../testing/defects/second-mirror-drops-the-firsts-pin.py).
