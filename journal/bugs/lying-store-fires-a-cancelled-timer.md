# A store that lied could fire a timer that was cancelled

**What you would see.** A shard that has been taken over can have a lapsed cart paid for, if the timer is older than its [registrar](../../docs/api.md#timers), and fired before cluster version 17.

**What to do.** Finish the upgrade from f7c2f21 before you set timers.

**Fixed, but for one case.** It took a store node that had been taken over. No crash, old disk or lost message caused it.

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

**What remains.** Whoever has both a timer's shard and its registrar can still do it.
A timer has no row if d786d35b set it, or if a restore made an added store its registrar. It cannot fire once its registrar has seen it cancelled, but a liar can still accept its cancellation after it has fired.

**Tests.** In `timers.rs`, `a_store_node_cannot_fire_a_timer_that_has_been_cancelled` and the three after it.

## A cluster that began with one store

There a shard could be its own timers' registrar, and so refund a paid cart in a ledger that was added later. From cluster version 16 such a timer is registered in the first added store too, once that is open.

To move the registrar would have dropped what the old rows knew. A plan that was made without the second one is marked, and is planned again as at the first upgrade. Otherwise a name that is set again through a gateway with an old layout would count as ended.
It costs such clusters one more shard and one more row for each timer. The tests are `open::trust::a_store_that_is_its_own_registrar_cannot_fire_a_cancelled_timer_in_another` and the one after it.

## Timers without a row

A liar could accept the cancellation of a timer that has fired, if that timer never had a row.

To the registrar, that firing looks exactly like one of a timer that the liar has invented. So whatever it notes for the one, it notes for any number of the others.

| option | verdict |
|---|---|
| Write a row for every firing | A liar fills an honest ledger's disk. |
| The same, up to a quota | All the timers of one partition share a registrar's, so a quota that bounds a liar also stops honest carts from lapsing. |
| Write it only if the timer has pledges in another store | It bounds the rows, and covers carts that move money. It needs a new operation, and misses a timer that touches only its own store, or fires before the upgrade is finished. Not built. |
| **Bounded lists of the names that have fired** | Chosen, from cluster version 17. Each of a registrar's 256 partitions has 1,024 lists of up to 512 short hashes. A name without a row cannot be cancelled if it is listed, or its list is full. No firing is ever refused. |

**Cost.** A liar can take 1.3 GB of an honest store, by 134 million firings. Once a list is full, by lies or by half a million unregistered timers of one partition, its other unregistered carts cannot be paid for, and lapse.
The test is `open::trust::an_unregistered_cart_that_lapses_once_firings_are_noted_cannot_be_paid_for_and_another_can`.

## Still open

The same, for a timer without a row that fired before cluster version 17. That firing left nothing under its name in any honest store, and neither has a timer that is still pending. So to refuse the one payment is to refuse the other.

**Expected to fail:** `open::trust::a_store_cannot_have_a_lapsed_cart_paid_for_though_its_timer_was_never_registered`.
