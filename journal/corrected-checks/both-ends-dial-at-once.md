# The test of the sockets' thread begins on one connection

`no_message_is_lost_or_out_of_order_however_often_the_sockets_change_threads` failed once in CI, and in 5 of 239 runs on a busy machine. Each time every message came, but one of the first eight was out of order.

**Why it was wrong.** Both ends dialled at once, so the first messages could take another connection than the rest. The protocol allows reordering, and the test is about the threads.

**The replacement** lets one end dial first, and demands the same of the same messages. It passed 236 of 236 runs beside the old one.

**Review,** from reading, by a model that did not write it. As strict, for what the test is about.

- A node's messages "may be lost, repeated or reordered", so the old test demanded more than is promised.
- The new comparison stops at the shorter list, but the loop ends only when both lists have 1,200 messages together. So a repeat in one and a loss in the other could pass only if the repeats came last and the losses were the last messages.
  The test now also demands each list's length.
- No test now moves the sockets between threads while a second connection is being made. Two others have both ends dial at once, without moves.
