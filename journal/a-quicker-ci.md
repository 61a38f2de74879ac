# A quicker CI

**The problem.** `.ci/run` took 35 to 45 minutes on 32 cores, and printed no times. Its stages ran one after another, and most used a few cores.

**What changed.** Builds and lints start together. The simulated tests use the simulator's profile, at idle priority, beside the tests on real processes, which mostly wait. The earlier release is no longer built, since nothing in CI ran it.
[No test, seed or lint was dropped.](corrected-checks/stages-side-by-side.md) On fewer than 24 cores the stages of `cargo xtask` take turns.

One run of `cbef23f1`, from a fresh clone on an idle machine whose downloads were cached, took **15.1 minutes**:

| stage | s | its longest parts |
|---|--:|---|
| `cargo xtask prepare` | 182 | The release build, 167 |
| `cargo xtask test` | 455 | Simulated tests, 454. Beside them conformance, 190, and then chaos, 101 |
| The fixed seeds, beside both | 546 | |
| `cargo xtask known-issues` | 265 | Scripts, 67. The surge and the search, 108. The recordings, 88 |

The changes were not timed one by one. The simulator now sets the time: the cores are full until it ends.

| tried or considered | result |
|---|---|
| Six clusters at a time in Rust, not four, and eight workers in Python, not six | Kept. With the lower numbers both passed at a load average of 600, so the fear of crowding was misplaced. |
| The three chaos runs side by side | Kept. Nothing else uses the disk meanwhile. That was decided after the review. |
| `cargo nextest` | Not tried. It runs each test in its own process, which defeats the limit on clusters, and the README's test command would need another tool. |
| Idle priority beside other people's builds | The simulator starves: in one run 1,000 seeds had not ended after 18 minutes. Time CI on an idle machine. |
