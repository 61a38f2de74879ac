# The console forgot a short outage that nobody watched

**Found by.** An independent check that followed the guide, on release 0.4.

**How it showed.** After 2.5 s without payments, with a checkout waiting, it said "Nothing has been wrong."

**Cause.** Unwatched, a coordinator surveyed every 5 to 20 s, and its findings were of that instant.

**Fix.** A small cluster is now surveyed at the same cost as a large one, ten nodes a second, so twelve nodes every 1.2 s. At any size, a step that took over a second since the last survey is a finding. On a large cluster that does not name the store, and the guide says so.

**Not chosen.** Surveying when a call is overdue would name the store at any size, but would have twelve coordinators ask 162 nodes just when those are overloaded.

**Test.** `one_long_wait_between_two_surveys_is_a_finding` in `crates/api/src/http/console/history.rs`.
