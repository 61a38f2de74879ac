# A new snapshot could not be pinned while the calendar was cold

**Found by** an independent reading of the code behind pins.

**How it showed.** A snapshot of a few milliseconds ago got 410, once the catalog's file had left the page cache.

**Cause.** The lookup of the oldest snapshot that may be pinned took a cache miss for "none".

**Fix.** The orders wait while the block is fetched, as questions about dates do.

**Test.** `orders::a_pin_waits_for_a_calendar_that_has_left_the_page_cache`. An earlier one passed without the fix too, and was dropped.
