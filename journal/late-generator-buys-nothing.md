# A late load generator reports a collapse of its own

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** `ledgerline bench`, when it is short of CPU, reports that nobody buys anything while the cluster commits thousands a second.

**Cause.** The generator sends calls whose time is almost up.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/late-generator-buys-nothing.py`.
