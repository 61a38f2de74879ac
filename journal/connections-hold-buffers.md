# Connections' buffers are charged to no budget

**Open.** It can cost a node its memory, and so time. It gives no wrong answer.

**How it shows.** A connection that stops one byte short of an HTTP/2 frame of 128 KiB holds that much until it fails to answer a ping, with its buffers for TLS and for writing on top. An idle one was measured at 20 KiB. An application's token may open
some 16,000 connections to each coordinator, which makes gigabytes that `--memory-mib` does not count. Without a token, 512 can be held, for 10 s each.

**Cause.** The buffers belong to `h2` and `rustls`, which do not report their sizes.

**What was considered.** Nothing was built. Frames of 16 KiB would cut the largest part, at a cost to streams that has not been measured, and would charge nothing. To charge each connection its worst case, an estimated 0.5 MiB,
would leave a node with a budget of 256 MiB only 512 callers, which would shut out ordinary pools of connections. A lower limit on open files does that for an operator who wants it.

**Test.** `hostile::a_connection_that_stops_in_the_middle_of_a_frame_holds_little`, an expected failure.
