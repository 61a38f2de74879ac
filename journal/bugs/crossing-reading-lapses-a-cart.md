# A reading that crossed a clock's leap lapsed a cart early

**Found by** `timers::clocks_that_are_fast_in_turn_lapse_no_cart`, when [another fix](restored-group-calls-a-sale-aborted.md) shifted its timing.

**How it showed.** One coordinator's fast clock was put right just as another's leapt ahead, and a cart lapsed early.

**Cause.** A node whose clock leaps forgets the readings that it has. One that was still on its way then made a majority with its own.

**Fix.** For 300 ms after its leap, it ignores clocks that were that far ahead already. If they are right, it learns so that much later.

**Cost.** Those 300 ms.

**Test.** `dates::tests::a_wrong_reading_that_is_on_its_way_as_this_clock_leaps_makes_no_majority`.
