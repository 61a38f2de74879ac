# Releases of other names made a renewal fail

**Found by** an independent check of [the fix for late copies of a pin](late-copy-revives-a-pin.md), which caused it.

**How it showed.** A renewal was held up while 1,100 other names were released. Every copy of it then got 504.

**Cause.** The catalog had forgotten the name's latest order, and so refused whatever might be earlier.

**Fix.** Such an order may still prolong a pin that is held, which undoes nothing.

**Cost.** A first `pin` or a release that is so far behind still gets 504, since it may be a late copy. It needs a new call.

**Tests.** `orders::a_copy_from_before_a_thousand_other_names_renews_its_pin_and_revives_none`, and [`others-releases-starve-a-renewal.py`](../../testing/defects/others-releases-starve-a-renewal.py).
