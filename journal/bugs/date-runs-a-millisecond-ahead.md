# A commit was dated in a second that had not begun

**This is fixed.**

**How it showed.** The simulator's check of true dates found it, in seeds 93 and 5000001000182 of `limits`. A commit that was acknowledged at 7.9997 s was dated 8 s. It was not seen on real processes.

**Cause.** A clock's reading is kept as its difference from the monotonic clock, both in whole milliseconds. Those do not begin together, so a reading that is run on can gain one.
The catalog could then begin a second up to 1 ms early.

**Fix.** `Dates::present_ms` takes that millisecond off. **Cost.** A second begins 1 ms later.

**Test.** Both seeds are in `regressions.txt`. The check is unchanged.
