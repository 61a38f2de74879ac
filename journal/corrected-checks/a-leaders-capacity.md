# A leader's capacity, and frames in the simulator

**What changed.** The tests in `crates/coordinator/src/shared/thread_load.rs` had the meter see a tenth of each turn, which was a quarter of a leader's greatest capacity.
That capacity [rose from 0.4 to 0.75](../open-groups.md), so the meter now sees three sixteenths, which is a quarter again. No assertion changed.

The simulator and the two step rigs take [frames](../frames.md) apart as they leave a node, so they see the same messages as before.

Four planted edits followed the code. `feed-index-not-rebuilt` could no longer do harm, since a feed indexes whatever it lacks when it is asked. It now marks the restored commits as indexed.

**Is it as strict?** The ratios that are asserted are the same.

**An independent check** found the capacity's tests as strict: a tenth of 0.4 and three sixteenths of 0.75 are the same share.
Taking frames apart was less strict, because no simulated node then received what a real one does. The story `frames` now keeps them whole, for 30 seeds and their larger groups in `cargo xtask test`.

`22f6494e` rewrote those tests for a capacity that is measured. The same check read that too. A slow machine must now be full after ten periods, where it was after one, which is looser and is meant:
a load has to last before it opens groups. The rest is stricter, with exact loads and a case for a thread that waits for a core.
