# No cart lapsed while a zone was lost

**Found by** an independent check of the commit path.

**How it showed.** Without the zone that `init` had said could be lost, sales went on, but a timer of 1 s was still pending after 60.

**Cause.** Firing needed a majority of all clocks, and the zone had half.

**Fix.** [Half are enough](../dates.md#a-date-is-true-or-absent) while no more are heard. `init` no longer says that everything survives the loss of a zone that has more than half.

**Test.** `timers::a_cart_is_set_and_lapses_by_half_of_the_clocks`, and `survival::tests`.
