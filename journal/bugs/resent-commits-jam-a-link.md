# Copies of a large commit jammed a slow link

**How it showed.** An independent check gave one coordinator a link of 30 Mbit/s, and made the others depend on it. One client committed 3 MB every 2.4 s. Nothing committed for 55 s, while 85 MB crossed the link in 25 s.

**Cause.** A gateway sent an unanswered commit again, whole, every 400 ms, which for 3 MB is 60 Mbit/s. A decision leader did the same with a branch, every 800 ms. It is a sibling of [offers-jam-a-link](offers-jam-a-link.md).

**Fix.** Before it is sent again, a commit or a branch also has the time that its bytes take at 16 Mbit/s (`crates/protocol/src/timing.rs`). A gateway allows twice that for later copies. A new leader still gets it at once.

**Test.** The simulator's `slow_links::a_large_commit_is_not_sent_again_while_it_is_on_its_way`.

**Cost.** A commit of 4 MiB that really was lost goes again after 2.5 s, and a branch of that size after 2.8 s. Small ones are as they were.

**What stays.** On a slower link, or behind other large commits, a copy or two still go in vain.

**Checked.** An independent check ran its case again on real links of 10, 30 and 100 Mbit/s, and the jam was gone: at 100 Mbit/s, 113 MB crossed for 108 MB of commits. It pointed out that the wait grew without bound, which was mended.
