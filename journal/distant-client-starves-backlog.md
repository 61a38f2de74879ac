# A distant client starves its own backlog

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** Over 125 ms from the coordinators, the Rust client serves new calls and leaves those of an outage waiting.

**Cause.** New calls always go first.

**Tried.** Giving the oldest call one place in five was not enough.

**Expected to fail:** `testing/defects/distant-client-starves-backlog.py`.
