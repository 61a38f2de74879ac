# A gateway panicked at a cart that was planned for a later layout

**Found by** the simulator, in `upgrade` seed 731000263.

**How it showed.** The simulator planned a commit while its coordinator was down. That started with an earlier layout, and panicked.

**Cause.** To [lengthen a timer](old-id-lapses-a-cart-at-once.md), the gateway looks up the store of each of the plan's shards. Only a decision leader checked that it knew them.

**Fix.** The gateway makes the same check, and the commit waits for the layout. It costs nothing otherwise.

**Test.** `timers::a_cart_that_was_planned_for_a_later_layout_waits_for_its_gateway_to_have_that`.
