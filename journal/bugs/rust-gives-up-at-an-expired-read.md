# Rust's `transact` gave up at an expired read

**Found** by reading, in an independent check of the clients.

**How it showed.** A body's snapshot expired between two of its reads. The other four clients ran the body again. Rust returned `SnapshotExpired`, with nothing committed.

**Cause.** Only an expiry at the commit counted as a conflict. A read's error passes through the body, in the caller's own type.

**Fix.** The transaction notes the expiry, and `transact` runs the body again while it has time. That costs nothing.

**Test.** `grpc::a_body_runs_again_if_its_snapshot_expires_between_two_reads`.
