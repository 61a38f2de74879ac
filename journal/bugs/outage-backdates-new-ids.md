# An outage shortened the carts that were set after it

**Found by** an independent record of clients' calls.

**How it showed.** After 30 s, two of three coordinators returned, one with a clock 9 h slow. An id that they made was 33 s old, and its cart of 30 s lapsed at once.

**Cause.** Such an id is dated by a decision group's log, which is behind by its outages, and timers counted from the id.

**Fix.** [Timers count from their arrival](old-id-lapses-a-cart-at-once.md), and never by a log's date. Here the commit [waits for the third clock](one-slow-clock-lapses-a-cart-early.md).

**Test.** Those of these two pages.
