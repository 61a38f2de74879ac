# The test of the sockets' thread begins on one connection

**This has had no review yet.**

`no_message_is_lost_or_out_of_order_however_often_the_sockets_change_threads` failed once in CI, and in 5 of 239 runs on a busy machine. Each time every message came, but one of the first eight was out of order.

**Why it was wrong.** Both ends dialled at once, so the first messages could take another connection than the rest. The protocol allows reordering, and the test is about the threads.

**The replacement** lets one end dial first, and demands the same of the same messages. It passed 236 of 236 runs beside the old one.
