# A lone newcomer passes for rebooted

**This is open.** It came with [bequests](../bequests.md), and remains of [the first such find](emptied-newcomer-passes-for-rebooted.md). We kept bequests, since without them one lost disk loses a sale whatever the operator does. This needs a vouch.

**Found** by an independent check of the fixes for moves and vouches.

**How it shows.** A decision group's new replica loses its disk during a move, and starts while both of its peers are down. It takes the former holder's files, and a vouch for it then loses commits without needing `--accept-loss`.

**Cause.** With no peer to tell it of its first life, it takes an empty log for proof that it never joined. Inherited files then count as rebooted, and not as lost.

**Expected to fail:** [`lone-newcomer-passes-for-rebooted.py`](../../testing/defects/lone-newcomer-passes-for-rebooted.py).
