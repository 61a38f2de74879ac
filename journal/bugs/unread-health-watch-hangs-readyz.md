# An unread health watch hung `/readyz`

**Found by** an independent check of upgrades and permissions, on 372662da.

**How it showed.** One connection with no token opened six `grpc.health.v1.Health/Watch` calls with an HTTP/2 window of 0. `/readyz` gave no answer for that connection's 10 s.

**Cause.** tonic polls a stream once more before it hands a message on. That poll took the lock that all questions about readiness share, or queued for it.
With the window shut, hyper never polled the stream again, so it kept the lock.

**Fix.** Each step of the watch runs in a task of its own (`limits/apart.rs`), which ends with the stream.
[The feed had the same mistake](paused-feed-consumers-hang-a-coordinator.md), and that page lists the other streams and locks.

**Cost.** One task for each open watch.

**Test.** `readiness_is_told_beside_watches_that_are_not_read` in `crates/api/src/tests/unread.rs`, and `testing/defects/unread-health-watch-hangs-readyz.py`.
