# A TLS probe blocks the first `bootstrap`

**This is open.** It came with [the fix for a twin after a `rekey`](twin-forms-after-a-rekey.md), which we kept since its bug sold a seat twice.

**Found** by an independent check of the fixes for moves and vouches.

**How it shows.** `bootstrap` refuses for 10 s after any TLS client that does not trust the cluster has called a new node's peer port.

**Cause.** `means_unknown_authority` counts anybody's alert. It should count only a caller that asked for a node's name.

**Expected to fail:** [`tls-probe-blocks-the-first-bootstrap.py`](../../testing/defects/tls-probe-blocks-the-first-bootstrap.py).
