# A spare's clock does not count towards a majority

`upgrade` seed 1000000 reported a timer that was 939 ms early, in that story's first runs. Its cluster had three coordinators with replicas, and a spare.
The trace shows that two of the three had their clocks ahead at that moment, by 27 minutes and by 15 days. [A majority that is ahead fires timers early](../../docs/operations.md#clocks).
The check had come from `carts`, which has no spares, and took two of four for a minority.

It now counts the clocks that the nodes count: those of the coordinators with a replica. A run is excused if a majority of them, in any of its layouts, was ever put ahead.
For `carts` that is the same rule as before. The seed is still among those that CI tells.

**Review.** An independent check read it, and did not run it. The check now counts the same clocks as the nodes do, and is as strict for `carts`.
In `upgrade` it excuses more than it must: the whole run, though the clocks may have been ahead at different times, or in a layout that had ended.
