# A late copy of an order undid the order after it

**Found by** an independent check of every promise, from a record of calls.

**How it showed.** One link held its data for a second. A node's removal and its cancellation both got 200, and the node was then removed. A pin's release dropped the next pin of that name.

**Cause.** A gateway sends an order again after 0.4 s, and the catalog obeyed every copy.

**Fix.** All orders to the catalog go through `catalog/orders.rs`. Its leader remembers the last 1,024, and gives a copy the first one's answer.
From cluster version 15 the gateway also fetches a timestamp for an order about the layout or a pin. The order then changes nothing if that is from
an earlier term, is older than its caller's patience, or is below that of a contrary order. Tokens keep [their own rule](revoked-token-returns.md), which the log enforces.

**Cost.** One round trip more for each order, and a new message. An order that is under way in the milliseconds in which the catalog changes its leader gets 504, unless the layout already has it.
The commands repeat it. Until an upgrade is finished, only copies that reach the same leader are recognised.

**Test.** The four tests of late and overtaken orders in `orders`.

| dropped | why |
|---|---|
| Naming the layout's version, as tokens name their removals | The planner moves that all the time, and a cancellation that overtakes its removal changes no layout. |
| A new timestamp after an election | The order could then act under both leaders, on either side of a cancellation. |
| Remembering callers alone | A leader that returns has forgotten them, and an only copy can be late too. |

**A request that is held up before any coordinator** was a new order when it arrived. From cluster version 19 the commands and the Rust client fetch a timestamp first, and send it as `began`, as [for pins](clients-late-copy-drops-a-pin.md).
The coordinator passes that on in place of its own timestamp, so the leader's rules are unchanged. It covers removals, splits, merges and the limit on old disks, and costs each a round trip. The test is `a_removal_that_arrives_after_its_cancellation_does_nothing`. A first version [made a read for it](admin-token-cannot-split-a-shard.md).

**What remains.** A call over HTTP without `began` has nothing by which to tell its age. One that waits at a coordinator [tells its age](interrupted-removal-outlasts-its-cancel.md).
A change of the layout that reaches a leader in its first 3 s does not expire within them, since a removal must wait for the census. Any cancellation is queued behind it.
