# Thousands of streams could fill a gateway with `resolve` calls

**How it showed.** One client opened thousands of streams to a coordinator, and sent `resolve` calls on them faster than a leader could log them. With 13,250 streams they took all the places that the gateway has for that
decision group, so other callers were turned away there. This remained of [resolve-flood](resolve-flood.md), and was seen in a model of the node.

**Cause.** A crowded node's windows add up to what it has lately answered, but none was under four calls. And 32,768 calls could come in before the node counted as crowded. A gateway has 50,000 places for one group.

**Fix.** The smallest window is one call, so a stream gains nothing over a lone call. A node is crowded from 17,000 unanswered calls. Connections share 32,768 open calls and streams, and the two together fit in the gateway.

**Test.** `tests::crowds::nor_does_a_flood_on_thousands_of_streams_fill_a_gateway`, in `crates/api`, now with 32,000 streams.

**Cost.** Where over 128 streams are busy at once on a coordinator that has lately answered little, each begins with a window of under four. It grows with what that stream is served.
A stream that ignores its window is held to it at once from 17,000 unanswered calls.

**What stays.** Each connection also has eight places of its own. So several thousand connections can still hold more calls than a gateway does, on streams or alone. That is a crowd of clients, as far as a node can
tell, and there are [no quotas](../../docs/security.md).

**Attempts that failed.** Argued, not built: one share for each connection would let a flood starve whoever came through the same proxy. One for each token does nothing where a shop's servers have the same token, or there are none.

**Checked.** An independent check read the fix. It pointed out that the sum leaves little over, so that with all 32,768 streams open it holds only while the leader keeps answering.
