# Three clocks of seven set the date

**Found by** an independent record of clients' calls.

**How it showed.** Of seven coordinators two were idle. Three of the others were 4 h fast for 6 s, and a cart of an hour lapsed.

**Cause.** Only coordinators that hold a replica were counted, because one that has been replaced may be gone for good.

**Fix.** All are counted whenever a majority of all are heard.

**Test.** `timers::the_clocks_of_idle_coordinators_count`.

**What remains.** With half or more of all coordinators down, a majority of those that hold a replica decides.
