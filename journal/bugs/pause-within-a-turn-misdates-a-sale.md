# A pause within a turn misdated a sale

**Found by** an independent check of upgrades and healing. It remained of [an earlier bug](pause-misdates-a-sale.md).

**How it showed.** Every clock was right. The catalog's leader and one follower were paused for 4 s, while a decision group on other coordinators went on. A sale that was called at the end of the pause was dated at its beginning.

**Cause.** The leader had stopped between reading its clock and reading its sockets. So it took its last mark for current, and saw the pause one turn too late.

**Fix and cost.** Those of [a cart that lapsed early](paused-gateway-lapses-a-cart-early.md), which had the same cause.

**Tests.** That bug's, and [`pause-within-a-turn-misdates-a-sale.py`](../../testing/defects/pause-within-a-turn-misdates-a-sale.py).
