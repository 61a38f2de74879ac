# A paused replica broke a pin

**Found by** an independent check of dates, timers and pins.

**How it showed.** A replica was paused for a minute. Meanwhile the coordinators restarted in turn, and a snapshot from before the pause was pinned. Once that replica led, reads at the pin got 410.

**Cause.** It woke to a census from before the pin, and [any census](restart-breaks-a-pin.md) let it move its horizon. The later ones were on a new connection.

**Fix.** After 3 s without a census, none counts for 2 s. To have the census echo the replica's clock would be exact, but would need a new message, and so would not help during an upgrade.

**Cost.** Old versions last 2 s longer after such a silence.

**Tests.** `ageing::tests::word_that_has_waited_out_a_pause_moves_no_horizon`, and [`paused-replica-breaks-a-pin.py`](../../testing/defects/paused-replica-breaks-a-pin.py).
