# A TLS probe blocked the first `bootstrap`

**Fixed.** It came with [the fix for a twin after a `rekey`](twin-forms-after-a-rekey.md), and was in no release. **Found by** an independent check of the fixes for moves and vouches.

**How it showed.** `bootstrap` refused for 10 s after any TLS client that did not trust the cluster had called a new node's peer port.

**Cause.** Every handshake that failed for its authority counted as a call from the cluster's other hosts.

**Fix.** It counts only if the caller asked for a node's name, as every node does. A probe asks for a host, or for nothing.

**Cost.** None that is known.

**Tests.** `secure::a_caller_that_asks_for_no_nodes_name_is_not` in `crates/server`, and [`tls-probe-blocks-the-first-bootstrap.py`](../../testing/defects/tls-probe-blocks-the-first-bootstrap.py).
