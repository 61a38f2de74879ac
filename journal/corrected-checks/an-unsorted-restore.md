# The planted mistake of an unsorted restore

**What changed.** `restore-unsorted` has a second edit, which takes away the merging of a segment's logs by their marks.

**Why.** It stands for a restore that replays the groups' commits as they come, and it removed the sort of the resolved commits. A restore now also [merges the entries](../whose-history-an-archive-has.md#a-restores-memory), to save memory.
That puts nearly all commits in order before the sort, and all 60 seeds passed with the first edit alone. With both, seeds 1 and 3 fail.

**Is it as strict?** The seeds no longer find the loss of the sort alone. A new unit test in `crates/archive/src/restore/branches.rs` does, and was seen to fail with that edit.

**Review.** An independent check read it, and did not run it. Without the sort, the unit test gets 4, 2, 3 where it demands 2, 3, 4, so the two together are as strict for that mistake.
The seeds alone are looser: they evidently seldom have two groups' entries overlap on one key.
