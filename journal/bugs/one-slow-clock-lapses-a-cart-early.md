# One slow clock made a cart lapse early

**Found by** an independent check of the commit path.

**How it showed.** Two of three coordinators restarted, one with a clock an hour slow. It made an id an hour old, whose ten-minute timer fired within 6 s.

**Cause.** Clocks under three hours apart passed for agreeing, and the node then believed its own.

**Fix.** It believes the later of the two, which no minority can make too early. Timers [count from their arrival](old-id-lapses-a-cart-at-once.md), by `Dates::for_a_deadline_ms`, and so do pins.
That goes by the belief until a jump or a pause may have moved it, and then by the latest date that the clocks allow.

**Cost.** If the wrong one of the two is fast, timers that are set until a third is heard are late by as much. Nothing tells the two cases apart.
If they differ by over three hours, or a coordinator that has started hears under half, commits that set timers wait, since a cart could otherwise be held for years.

**Test.** `timers::a_slow_clock_shortens_no_cart_after_a_restart_with_one_away`.
