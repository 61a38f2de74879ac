# A leader's capacity, and frames in the simulator

**What changed.** The tests in `crates/coordinator/src/shared/thread_load.rs` had the meter see a tenth of each turn, which was a quarter of a leader's greatest capacity.
That capacity [rose from 0.4 to 0.75](../open-groups.md), so the meter now sees three sixteenths, which is a quarter again. No assertion changed.

The simulator and the two step rigs take [frames](../frames.md) apart as they leave a node, so they see the same messages as before.

Four planted edits followed the code. `feed-index-not-rebuilt` could no longer do harm, since a feed indexes whatever it lacks when it is asked. It now marks the restored commits as indexed.

**Is it as strict?** The ratios that are asserted are the same.

**Review.** Pending.
