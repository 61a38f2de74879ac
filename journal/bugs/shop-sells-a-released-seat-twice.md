# The example shop sold a released seat twice

**Found** on `c05bddb9`, by building a small marketplace from the documents.

**How it showed.** Staff released a held seat, and another buyer bought it. The first cart could still be paid for, so two paid orders had one seat.

**Cause.** `pay` took a cancelled timer for proof that the cart had its seats. But a seat can go while the timer waits, and a timer that has failed can be cancelled too.

**Fix.** `pay` checks each seat in the same transaction. Such a cart's timer cannot give its money back, so the shop has gained `empty_cart`.
The guide, the API page and `crates/client/examples/carts.rs` had the same mistake. That example's timer also freed a seat whoever held it. `ledgerline demo` and the READMEs' programs hold no seats.

**Not chosen.** To refuse the cancellation of a failed timer. It misses a release before the timer is due, and that cancellation is how a failed timer is cleared.

**Cost.** One more operation for each seat. The figures for carts in docs/benchmarks.md were measured without it.

**Tests.** `test_a_cart_that_has_lost_a_seat_cannot_be_paid_for_and_can_be_emptied`. The script is [`shop-sells-a-released-seat-twice.py`](../../testing/defects/shop-sells-a-released-seat-twice.py).
