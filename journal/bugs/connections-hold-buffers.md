# Connections' buffers were charged to no budget

**How it showed.** A connection that stopped one byte short of an HTTP/2 frame of 128 KiB held that much, with its buffers for TLS and for writing on top. An application's token could open
some 16,000 connections to each coordinator, which made gigabytes whatever `--memory-mib` said.

**Cause.** The buffers belong to `h2` and `rustls`, which do not report their sizes. Only the number of connections bounded them, and that did not depend on the node's memory.

**Fix.** A frame may have 16 KiB. Each connection is reckoned at its worst, an estimated 256 KiB, and a node takes only as many as fit in half of its budget (`crates/server/src/memory.rs`).
There was a deadline already: a connection that has stalled cannot answer the ping that comes after 60 s, and is closed 20 s later.

**Tests.** `hostile::a_connection_that_stops_in_the_middle_of_a_frame_holds_little`, and `a_smaller_budget_allows_fewer_connections_but_never_too_few_for_ordinary_pools`.

**Cost.** A node with a budget under 8 GiB takes fewer than 16,384 connections: 4,096 on a store node by default, and never under 1,664. A large batch is cut into more frames, whose cost has not been measured at the peak.

**What stays.** This is a bound and not a count. It comes on top of what the replicas have, and the worst case is an estimate. The connections are [shared out among tokens](one-token-fills-a-gateway.md).

**Checked.** An independent check found that [small frames held far more](small-frames-keep-large-buffers.md), which is fixed.
