# A dead coordinator's reading misdated sales and carts

**Fixed. Found by** seeds 16022010402 of the story `limits` and 16022500108 of `heal`, on 8d7ad85c, and then shown on real processes.

**How it showed.** One coordinator of three had a slow clock. The catalog's leader was paused for 12 s, and the third sent it one more reminder and died. Sales from after the pause were dated up to 14 s early, and a cart's `due` was as early.

**Cause.** A reading counted as made when it arrived, however long it had lain in a socket. So a right clock passed for a slow one, and with the one that was slow it made a majority.
The one defence was that the later bound fell only after 0.3 s, by which time a *live* sender's fresh readings have come.

**Fix** (`shared/freshness.rs`). Each reminder already echoed one of its recipient's, to measure the link. That round trip bounds the reading's age.

- A reading counts only if its round trip took 2 s at most, and began after this node last woke from a suspension. A jump of its wall clock shows one, and so do the others' stopwatches if both of its clocks stood still.
- A reading is a range. The earlier bound on the date goes by what the clock said, and the later bound adds the round trip. Dates, deadlines and the date that is believed all rest on those bounds.
- A reading that may be over 0.5 s late is not logged as a clock's error.

No message changed, so the rule holds on each upgraded node at once, among nodes of c05bddb9. With one upgraded coordinator of three, the script passed five pauses of five while that one led the catalog, and still failed while another did.

| option | verdict |
|---|---|
| Hold timestamps while the date is in doubt and any clock is 3 s past the mark | Tried. It cured the sales, and left `due` 15 s early. |
| Only drop old readings | A pause of 0.6 s still made a cart due 0.5 s early. The planted `readings-age-not-allowed-for` is this design. |
| Always add the whole round trip to the later bound | By argument: every cart would be lengthened by a link's delay. So a reading that fits the date as this node has it is raised no further than that. |

**What failed.** The first version wanted an echo from the very start, so a new cluster had the date one round later. That failed thirteen scripts: two needed the date by then, and the rest were thrown off their timing.
Now, for a node's first half second, a reading that is within 0.25 s of its own clock counts without an echo.

**Cost.** After a pause or a suspension, the date is known again within 0.5 s, where it took 0.25 s. A link that works only one way, or whose round trip is over 2 s, brings no readings.

**Limit.** A machine whose clocks both stood still learns of that from the first stopwatch that it hears. Until then it goes by the readings from before, which agree with its own slow clock. That takes a reminder at most, unless those are lost while other messages pass. It [can shorten a cart](frozen-gateway-shortens-a-cart.md).

**Tests.** All seven scripts of `late_readings` fail without the fix. The model is `testing/models/readings.py`, and the script on real processes is [`dead-coordinators-reading-misdates-a-sale.py`](../../testing/defects/dead-coordinators-reading-misdates-a-sale.py).
