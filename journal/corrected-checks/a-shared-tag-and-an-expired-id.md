# Two planted bugs that their scripts no longer reached

A full `cargo xtask plant` on `132069c6` missed these two. No code of the nodes has changed for them.

## `leaders-share-a-tag`

**What changed.** The new `forks::a_newer_disk_is_not_overwritten_though_no_sample_reaches_back_to_its_sale` catches it. The old script, `newer_disks_that_have_served_in_the_same_term_do_not_give_way_to_an_old_one`, is unchanged and still runs in both tellings.

**Why.** That script needs both histories to sell in term 2, from one index. Since it is [told at the newest cluster version](stories-without-pledges.md), the group is handed back in term 3 just before its disks are swapped.
Two shards recall that term, so the old disks' leader leaves term 2 with nothing in it (`decision/clearance/answers.rs`). The outlines then differ in their indexes, and need no tags.

The first guess was that a later commit had added a defence, since `19515af3` says that the bug is still caught. But planted by hand, it is caught on `81a7e7d1` and missed on the next commit, which is `19515af3`.

**Is it as strict?** It shows worse harm. All three replicas of a shard go back to old disks, sell 40 seats in the term that had sold seat 2, and trim their logs. None is away, so they keep no samples of checksums for it.
One newer disk then comes back. Without tags it is taken to be merely behind, and seat 2 is sold twice. So the tags are not redundant.
The old script also showed which of two histories gives way. That is still asserted there, but no longer between two leaders of one term.

## `expired-bodies-not-passed`

**What changed.** `heads::a_commit_finds_its_bodies_behind_those_of_an_id_that_expired_in_the_same_entry` sends the new id 2 ms after the old one. Its assertions are the same.

**Why.** At first the expired record was an abort, which has no bodies. `99533447` made it a commit, but sent both ids at once. The new one was prepared first, so no expired bodies lay ahead of its own.

**Is it as strict?** Stricter: with the bug, the shard now replays the wrong body and halts.

**Review,** by a model that wrote neither change, from reading: both are as strict. The old script of the tags is unchanged and still runs, and the new one demands that the seat is not sold twice. The other only orders two sends.
