# Checks that took the ledger for the registrar

A new cluster's [registrars are in `orders`](../where-registrars-live.md). Four checks on `ledgerline dev` relied on their being in `payments`.
In each, the two stores have changed places. Counts, timing and limits are the same. **This has had no review yet.**

| check | before | now |
|---|---|---|
| `dead-shard-holds-up-other-carts.py` | 20,000 timers wait for dead orders | They wait for dead payments |
| `retried-cart-waits-behind-a-dead-shard.py` | The same, and the cart's payments pause | The same, and the cart's orders pause |
| `loss-leaves-timers-that-never-end.py` | Payments loses the registrar's row | Orders does |
| `test_a_timers_registrar_is_not_shown_as_an_account` | Looks at the payments' hottest partitions | Looks at the orders' |

The first two, as they were, fail on a new cluster: a cart that writes no order does now wait for that store. That is the price of the change.
The simulator's scripts are unchanged, and keep their registrars in the ledger, as an upgraded cluster does.

`commands::init_writes_a_file_once_and_a_wrong_file_is_named` takes a store out of a file, to leave its nodes in no group. The file was then refused sooner, since `registrars` named that store.
The test now clears that list too, and demands the same complaint.
