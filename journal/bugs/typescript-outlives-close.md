# A TypeScript process outlives `close()`

**This is open.** No fix has been tried yet.

**Found** by an independent check of the clients.

**How it shows.** The process does not exit after `close()` if it follows the feed, or if a coordinator of a secure cluster is frozen.

**Cause.** The feed is not tied to its client, and grpc-js leaves a socket whose handshake is pending.

**Expected to fail:** [`typescript-outlives-close.py`](../../testing/defects/typescript-outlives-close.py).
