# Paused consumers of the feed hung a coordinator

**Found by** an independent check of upgrades and permissions, on 372662da.

**How it showed.** Eight gRPC consumers with small pages took none for a while, and every other reader of the feed got 504. Beside an import, six were enough to leave
every commit and read of over 64 KiB without any answer.

**Cause.** After a page of under 32 KiB, tonic begins the next before it sends that one. The next took one of the feed's 8 places, and queued for one of the 2 threads for costly work.
With the window full nobody polled it again, so it kept both, and its timeout could not fire. Waiting for such a thread had no deadline.

**Fix.** `grpc/framing.rs` begins a message only when the connection asks for one, and makes it in a task of its own. Either would do with today's hyper. The task does not depend on when it polls.
A large read now waits for a thread only until its timeout. A large request waits 5 s to be decoded, and then gets 429: its own timeout is inside it.

| other stream | what it awaits that others share |
|---|---|
| Health `Watch` | The lock on readiness. [It had the mistake](unread-health-watch-hangs-readyz.md). |
| `Stream` | Costly threads, in tasks already. |
| A batch in lines, and reflection | Nothing. |

The locks of `/metrics` and the console are taken only by handlers, which are polled until they end or are dropped. Calls take every other semaphore with `try_acquire`, so none waits for one.

**Cost.** One task for each page. A paused consumer's two finished pages still count towards the node's budget for uncollected answers, as `crates/api/README.md` states.

**Tests.** `the_feed_is_served_beside_streams_that_were_left_at_any_step_of_a_page` in `crates/api/src/tests/unread.rs`, `a_request_that_gets_no_thread_is_refused_in_time`,
and `testing/defects/paused-feed-consumers-hang-a-coordinator.py`.
