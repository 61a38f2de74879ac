# A paused gateway lapsed a cart early

**Found by** an independent check of upgrades and healing. Random pauses on a busy machine had made three timers due up to 0.15 s early.

**How it showed.** Every clock was right. A coordinator was paused for 0.8 s, and a cart of 3 s was sent to it at the end of that, under an id that was made earlier. Its seat was free after 2.5 s.

**Cause.** A turn read the clock first, and took its input afterwards. If the thread stopped in between, it got requests that were later than its clock, and counted their timers from that.
The simulator could not show it, since it pauses a node only between turns.

**Fix** (`Sleeper::gather`). A turn takes its messages and requests first, and reads the clock last. If 10 ms have passed by then, it reads the sockets once more, so that a follower hears its leader before it sees how long it was away.

**Cost.** One more reading of the clocks in each turn, and each message is moved once more.

**Tests.** `sleep::tests::a_turns_clock_is_later_than_all_of_its_input_despite_pauses`, and [`paused-gateway-lapses-a-cart-early.py`](../../testing/defects/paused-gateway-lapses-a-cart-early.py).
