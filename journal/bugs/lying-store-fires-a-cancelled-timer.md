# A store that lies can fire a timer that was cancelled

**Open.** It takes a store node that has been taken over. No crash, old disk or lost message causes it.

**How it shows.** A cart is paid for, and its timer cancelled. The timer's shard never offers the cancellation for clearing, so [its pledges](../timers.md) stay. At the deadline it offers the timer, and votes for the firing.
The honest ledger finds its pledge, and gives the buyer her money back. She keeps her order.

**Cause.** `timer.cancel` names only the timer's key. Only its shard knows where the pledges are, so the cancellation cannot remove them itself.

| option | verdict |
|---|---|
| The shard's vote says where the pledges are | A liar names other places. |
| The coordinator clears up without being asked | It would have to read the timer from that same shard. |
| A cancellation removes the timer's pledges from every partition that its transaction touches | A firing needs all of them, so this would cure the usual payment. It changes how pledges are named, and adds hidden operations to each. A cancellation that touches nothing else stays open to it. Not built. |
| The timer checks a key that the payment writes, in another store | It needs nothing new, and adds nothing to the payment. The shop does it. But every application has to know. |

**Tests.** In `timers.rs`, `a_store_node_cannot_fire_a_timer_that_has_been_cancelled` is the expected failure. The test after it has the check, and passes.
