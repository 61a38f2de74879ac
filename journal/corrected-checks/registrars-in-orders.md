# Checks that took the ledger for the registrar

A new cluster's [registrars are in `orders`](../where-registrars-live.md). Four checks on `ledgerline dev` relied on their being in `payments`.
In each, the two stores have changed places. Counts, timing and limits are the same.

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

**Review,** from reading, by a model that did not write them. All five are as strict for a new cluster.

- In the first two, the dead store is again the one without registrars. The second's pause again stops both the cart's registrar and one of its operations.
- The console's name for a registrar does not depend on the kind of store, so orders show it as well as payments did.
- **The three scripts no longer cover an upgraded cluster,** and cannot show their bugs on an earlier build, whose registrars are in payments. For that, take them from before `0cb119cf`. CI runs none of them.
- **Random seeds changed too,** which the page did not say. About three in four of those with orders now have their registrars there, and both placements are still drawn.
  Nobody has checked that each old seed in `regressions.txt` still reaches the scene for which it was kept.
