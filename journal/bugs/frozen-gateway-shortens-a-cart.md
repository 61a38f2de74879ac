# A coordinator whose clocks stood still shortens its first carts

**What you would see.** If a coordinator's machine is suspended for up to about a second with both of its clocks, a timer that it takes in its next quarter second can be due so much early. So can one after a longer suspension, if the network then holds it up.

**What to do.** Send timers under new ids of your own, as the clients do.

**Fixed for suspensions of over a second, and open for shorter ones and for a commit that is held up.** It is what remains of [dead-coordinators-reading-misdates-a-sale](dead-coordinators-reading-misdates-a-sale.md), and was found by staging that page's limit in the simulator.

**How it showed.** One machine of three is suspended for 12 s, with both of its clocks, and what is sent to it meanwhile is lost. As it goes on, it makes an id and takes a cart. That was due 12 s early.
A cart that came 100 ms later was right, and so was the first if the others' messages had waited for the machine.

**Cause.** The gateway alone gave a timer its start, and only once. Until it hears a stopwatch, which takes up to a reminder, nothing on that machine shows that time has passed.
A timer never counts from before its id's date, so a new id from a right clock is safe. The clients make such ids.

**Fix.** A plan's timers can be started again, from a later date. A decision leader does that if it has had no prompt reading of the gateway's clock within a second.
If it has, the gateway has heard its stopwatch, and does that itself when it next sends the plan. No message changed.

| option | verdict, by argument |
|---|---|
| The gateway waits for a fresh reading before each cart | Every cart would wait for a round trip, or for a reminder. |
| The leader starts every plan's timers again | It would decode every commit, and still could not correct its own clocks. |

**Cost.** While a gateway's readings are late, the leader decodes each of its commits once more, and counts timers from their arrival there.

**Left.** A shorter suspension looks like a late reminder, and deposes no leader. Of 45 scenes with three timings and three choices of machine, all 9 of 0.5 s were early by that much, 5 of 9 of 0.9 s, and none of 27 of 1.5 s or more.
A frozen leader that the others could not replace was expected to be early too. It was not, and the reason has not been traced.
Commits travel as bulk, so reminders can overtake one. If it is held up until the leader has heard the gateway's clock again, here for 1.5 s, it is trusted, and is early by the whole suspension.

**Test.** `late_readings::nor_is_a_cart_early_that_is_set_just_as_both_clocks_go_on`, and `nor_if_the_gateway_has_to_send_it_again` for the gateway's part. No model covers this, and it has not been staged on real processes.

**Expected to fail:** `late_readings::nor_if_they_stood_still_for_half_a_second` and `late_readings::nor_if_its_next_readings_overtake_it`, in the simulator.
