# One caller's open calls held 2.4 GB that no budget counted

**How it showed.** Calls to `Commit` that lacked only their end, and idle streams that had once carried a large message.

**Cause.** The gRPC library decodes a message as soon as it has it, and then waits for ever for the end of the call. On a stream it keeps the largest buffer that it has needed, in each direction.

**Fix.** The library gets a call only when it is whole. Until then its bytes are charged, and it has 10 s from its headers. `Stream` does its own framing, and keeps no buffer. The siblings are bounded too:

- A decoded call that waits for a thread is charged at its decoded size.
- Every request is cut down to eight headers, and open requests are counted.
- What the HTTP/2 library keeps for a stream that is not being read is charged, and has a deadline (`crates/api/src/limits/unread.rs`).
- Unanswered calls are counted over all streams, and a question to the reflection service may have 1 KiB.

**Test.** `crates/api/src/tests/holding.rs`, `hostile::streams_that_last_keep_nothing_of_their_largest_messages` (780 MiB without the fix), and `hostile::what_is_sent_on_streams_that_cannot_be_read_shares_one_budget`.

**Cost.** A unary call is copied once more, and headers are copied. Each stream is woken four times a second. The effect on throughput has not been measured. A URI of over 512 bytes now gets 414 with a token too.

**Checked.** An independent check swamped the count of unanswered calls from three connections that collected nothing, so that everyone's streams were turned away. Each stream is now assured 1,024 calls, and its attack no longer works. It read the charges for leaks, and found none.
