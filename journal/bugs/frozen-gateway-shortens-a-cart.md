# A coordinator whose clocks stood still shortens its first carts

**What you would see.** If a coordinator's machine is suspended for under half a second with both of its clocks, a timer that it takes in its next quarter second can be due so much early.

**What to do.** Send timers under new ids of your own, as the clients do.

**Fixed for suspensions of half a second or more, and open for shorter ones.** It is what remains of [dead-coordinators-reading-misdates-a-sale](dead-coordinators-reading-misdates-a-sale.md), and was found by staging that page's limit in the simulator.

**How it showed.** One machine of three is suspended for 12 s, with both of its clocks, and what is sent to it meanwhile is lost. As it goes on, it makes an id and takes a cart. That was due 12 s early.
A cart that came 100 ms later was right, and so was the first if the others' messages had waited for the machine.

**Cause.** The gateway alone gave a timer its start, and only once. Until it hears a stopwatch, which takes up to a reminder, nothing on that machine shows that time has passed.
A timer never counts from before its id's date, so a new id from a right clock is safe. The clients make such ids.

**Fix.** A plan's timers can be started again, from a later date. A decision leader does that if it has had no prompt reading of the gateway's clock within half a second.
If it has, the gateway has heard its stopwatch, and does that itself when it next sends the plan. No message changed.

Commits travel as bulk, so reminders can overtake one. In 0.4 a commit that was held up until the leader had heard the gateway again was trusted, and was early by the whole suspension.
So the leader notes the date at which each gateway came back into step, and also starts again the timers of any id that is dated before a second after that. A later id's own date is late enough.

| option | verdict, by argument |
|---|---|
| The gateway waits for a fresh reading before each cart | Every cart would wait for a round trip, or for a reminder. |
| The leader starts every plan's timers again | It would decode every commit, and still could not correct its own clocks. |
| A flag in the plan says that it has timers | Every cart that had queued would be planned again on the leader's thread, just when that is busiest. The leader's own clocks would still go uncorrected. |
| A gateway that finds that it has missed time holds back all firings by that much | `due` would still be early, and every other cart late. |

**Cost.** While a gateway's readings are late, and afterwards for ids from that time, the leader decodes each of its commits once more, and counts timers from their arrival there. That was not timed.

**Left.** A shorter suspension looks like a late reminder, and deposes no leader. Of 81 scenes with three timings and three choices of machine, 10 of the 18 of 0.26 and 0.3 s were early by that much, and none of the 63 of 0.4 s or more.
With the second that 0.4 allowed, all 9 of 0.5 s were early, and 5 of 9 of 0.9 s. Reminders come every quarter second, so a much lower limit would distrust healthy gateways.
A frozen leader that the others could not replace was expected to be early too. It was not, and the reason has not been traced.

**Test.** `late_readings::nor_is_a_cart_early_that_is_set_just_as_both_clocks_go_on`, `nor_if_its_next_readings_overtake_it`, `nor_if_they_stood_still_for_half_a_second`, and `nor_if_the_gateway_has_to_send_it_again` for the gateway's part. No model covers this, and it has not been staged on real processes.

**Expected to fail:** `late_readings::nor_if_they_stood_still_for_hardly_longer_than_between_two_reminders`, in the simulator.
