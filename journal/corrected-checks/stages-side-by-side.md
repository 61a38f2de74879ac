# CI's stages run side by side

**Reviewed by a model that did not write `2ab05b69`. No test, seed or lint is dropped, and no limit has changed. Two timed tests could share cores, which has been mended.** This is by reading: the whole of CI was not run for it.

| what | change | as strict? |
|---|---|---|
| The fixed seeds | They run at idle priority. | Yes: the same 1,500, and `wait` still takes their verdict. |
| Rust tests | One `cargo test --workspace` became several. | Yes. Libraries, programs, doc tests and the four slow programs are named, and `cargo metadata` supplies every other test program. The examples are still built, and benches never ran. |
| The simulator's tests | They use the profile `sim`. | Yes. It keeps debug assertions, overflow checks and unwinding. |
| `fuzz.rs`, `traitor.rs` | Their seeds run in parallel. | Yes: the same 200 and 40. Neither demands a probe, which each thread keeps apart. |
| Lints | They run side by side. | Yes: all eight. |
| `build-earlier.sh` | CI no longer runs it. | Yes, since no script in `open.toml` needs an earlier build. One that did would end with `ERROR`, which CI counts as a skip. **CI no longer shows that the script works.** |
| The surge and the search | They run at once on 32 cores, and the surge is kept to the last eight. | **Not quite.** The search started five jobs for its four runs, and the fifth had the surge's cores. It now starts four. The surge's nodes still have two cores, and its generator six. They share the disk. Both are expected failures that may pass, so a fix should be judged with each alone. |
| Tests on real processes | Four stages share the machine, and then two. | Their deadlines are the same, and harder to meet. |
