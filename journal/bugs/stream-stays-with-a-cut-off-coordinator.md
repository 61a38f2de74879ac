# A stream stays with a coordinator that is cut off

**This is open.** No fix has been tried yet.

**Found** by an independent check of the clients.

**How it shows.** A Go, TypeScript, Java or Rust client can keep reading through a coordinator that is cut off from the cluster. Behind a balancer it resolves nothing either.

**Cause.** A link that answers its probes counts as good, so it is never dialled again. Reads go to any link that knows some decision leader, and never move.

**Expected to fail:** [`stream-stays-with-a-cut-off-coordinator.py`](../../testing/defects/stream-stays-with-a-cut-off-coordinator.py).
