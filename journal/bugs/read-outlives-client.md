# A read went on after its caller had left

**How it showed.** A costly read ran for its whole timeout, up to a minute, after its client had closed the connection. It used a core, and every read of that block's seat map timed out.

**Cause.** Nothing told the gateway or the shard.

**Fix.** When a call or a stream is dropped, the API withdraws its reads from the node, as it does those of a revoked token. The gateway then stops repeating them.
A shard keeps a read only for 1.5 s after the last repeat, which also covers a gateway that has died. Commits and resolves go on as before.

**Test.** `the_reads_of_a_caller_who_has_left_are_withdrawn_and_nothing_else`, and `starvation::a_shard_keeps_a_read_for_as_long_as_its_gateway_asks_and_little_longer`.

**Cost.** A long read starts again if three repeats in a row are lost. While callers keep leaving, the node looks over its unanswered requests four times a second.

**What is left.** A caller that stays can still hold up its partition's long reads until its timeout, since deleted keys count towards no limit.

**Checked.** An independent check left over HTTP/2 and with pipelined requests, killed the gateway, and stayed for a read of 3.4 s. All went as they should. It noted that a caller who
gives up one read on a stream that stays open, as with the Rust client, cancels nothing: that read runs until its timeout.
