# A node hears of an upgrade late, and two seeds become a known issue

**The rejections.** Seeds 1000010 of `upgrade` and 1000020 of `claims` failed with "rejected without cause". A node had refused a past balance as needing cluster version 18.
The checker allowed that only until the simulator's own layout had the version, but a node goes by the layout that it has heard. So such a rejection was allowed up to the last call to a node that still had the earlier version.

**Review,** by a model that did not write it. The old check was wrong, but its replacement was less strict in two ways. A node that never heard of the upgrade would have passed. And one such node excused the rejections of all the others.
The reviewer replaced it:

- The old rule is back, and beyond it a rejection is allowed only if the node that was called had the earlier version at that call.
- The check of the five seconds also demands that every healed coordinator has the active version by then. `claims::a_coordinator_that_never_hears_of_the_upgrade_misses_the_five_seconds` shows that this bites.

**A second review,** from reading, by a third model. The replacement closes both gaps. It excuses only the calls to a node that had the earlier version, and a healed coordinator may not keep that beyond the five seconds. Its script passes.

The seeds below were filed rightly, but **an expected failure is weaker than the pass that it replaced**: seed 861994503832 no longer shows anything about what follows its stoppage.

**The two seeds.** Both show [an open bug](../bugs/unfinished-refounding-stops-a-shard.md), and are now expected failures. The fixed seeds leave 5000002000202 out, and `seeds.rs` runs it in all four routine stories.
Seed 1000021 of `upgrade` has likewise left its range, for [another](../bugs/timer-waits-for-room-beside-a-stopped-shard.md).
Seed 861994503832 was kept for [an earlier bug](../bugs/overruled-replica-strands-its-shard.md), which still has its script and its planted mistake.
