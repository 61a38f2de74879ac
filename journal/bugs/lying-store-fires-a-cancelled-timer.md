# A store that lied could fire a timer that was cancelled

**Fixed, but for two cases.** It took a store node that had been taken over. No crash, old disk or lost message caused it.

**How it showed.** A cart is paid for, and its timer cancelled. The timer's shard never offers the cancellation for clearing, so [its pledges](../timers.md) stay. At the deadline it offers the timer, and votes for the firing.
The honest ledger finds its pledge, and gives the buyer her money back. She keeps her order.

The other order of events, which this page had missed, ends the same way: the shard stalls the payment, fires the timer when it is due, and then votes for the cancellation.

**Cause.** `timer.cancel` names only the timer's key. So only its shard stood between a cancellation and a firing.

**Fix.** A second shard, the *registrar*, follows from the timer's name. Planning adds a step there to each setting, cancellation and firing. Its row holds the seal of that name's timer, or says that it has ended.

These were decided by argument, and only the last was built.

| option | verdict |
|---|---|
| The shard says where the pledges are, and the cancellation redeems them | A liar describes a timer that touches only itself, and so needs no honest pledge. |
| A cancellation removes the pledges from every partition that its transaction touches | It would not even pass the test, whose payment writes an order while the timer moves money. |
| The timer checks a key that the payment writes | Every application has to know, and it does not stop a payment after the lapse. |
| The decision groups remember cancellations until they are cleared | They cannot tell a true clearing from that of an invented timer of the same name. |
| A pledge under the timer's name, without its seal | Once the name is set again, the old timer can fire. |
| A registrar that deletes its row when the timer ends | A missing row must then refuse a cancellation, and no timer that d786d35b stored could be cancelled. Any exception for old timers is one that a liar can claim. |
| The same, but a day later | It needs a second schedule, and only moves the hole. |
| **A registrar that keeps its row** | Chosen. A missing row allows either ending, so stored timers need no migration. Cancelling one writes the row. Firing one does not, or a liar could fill the registrar's disk with timers that it had invented. |

**The price.** One row for each name that was ever used, of about 50 bytes and with none of the user's text. A cancellation needs one more shard. A transaction without timers gains no step and no byte.

**What remains.** Whoever has both a timer's shard and its registrar can still do it. In a cluster that began with one store, a shard with over half of its slots can be both.
A timer has no row if d786d35b set it, or if a restore made an added store its registrar. It cannot fire once its registrar has seen it cancelled, but a liar can still accept its cancellation after it has fired.

**Tests.** In `timers.rs`, `a_store_node_cannot_fire_a_timer_that_has_been_cancelled` and the three after it.

## Still open

Both cases under "What remains" move money in an honest ledger. No fix of either has been tried.

**Expected to fail:** `open::trust::a_store_that_is_its_own_registrar_cannot_fire_a_cancelled_timer_in_another` and `open::trust::a_store_cannot_have_a_lapsed_cart_paid_for_though_its_timer_was_never_registered`.
