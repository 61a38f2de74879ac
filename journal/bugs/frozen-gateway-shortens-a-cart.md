# A coordinator whose clocks stood still shortens its first carts

**Open.** It is what remains of [dead-coordinators-reading-misdates-a-sale](dead-coordinators-reading-misdates-a-sale.md), and was found by staging that page's limit in the simulator.

**How it shows.** One machine of three is suspended for 12 s, with both of its clocks, and what is sent to it meanwhile is lost. As it goes on, it makes an id and takes a cart. That is due 12 s early.
A cart that came 100 ms later was right, and so was the first if the others' messages had waited for the machine.

**Cause.** The gateway alone gives a timer its start, and only once. Until it hears a stopwatch, which takes up to a reminder, nothing on that machine shows that time has passed.
A timer never counts from before its id's date, so a new id from a right clock is safe. The clients make such ids.

**Expected to fail:** `late_readings::nor_is_a_cart_early_that_is_set_just_as_both_clocks_go_on`, in the simulator.
