# A repeated offer of a table jams a slow link

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** On a slow link, a replica that needs a copy never gets it, and a group that depends on it stops.

**Cause.** A large offer is repeated before it can arrive. So are requests for the log and for pieces.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/offers-jam-a-link.py`.
