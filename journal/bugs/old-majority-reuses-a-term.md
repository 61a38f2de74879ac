# A majority of old disks that used a term again stayed down

**How it showed.** Two replicas of three came back on backups while the third was away, and were vouched for. They elected a leader in a term that the true history also has. When the third returned,
and the operator had run each `vouch` that `status` offered, one replica stayed "catching up" for good.

**Cause.** A fork was known only by a mark of an *earlier* term at an index where a later one had begun. Here the marks were of the same term, or of later ones. So the old replicas kept a false entry that they had
applied, which Raft cannot replace. If they had gone further than the third, their marks would even have accused it.

**Fix.** Every message has an outline of its sender's history: the first and last entry that it has applied in each of its latest 16 terms (`crates/replica/src/rollback/history.rs`). Two replicas whose outlines contradict each other
take nothing from each other's messages, marks and generations included. One that has served nobody since they parted gives up its log. If both have served, both stop for an operator.
Once an operator has chosen a history, whoever has the other gives up its log, and its files are kept.

A sibling: an old disk whose false entry was not yet applied was ignored by the others, and never found out. It now gives up its log too.

**Tests.** `forks::old_disks_that_have_used_a_term_again_give_way_to_the_third`, in 36 cases: each kind of group, with up to three elections in either history. [The script](../../testing/defects/old-majority-reuses-a-term.py) showed it on real processes, and now passed ten times of ten.

**Cost.** Up to about 130 bytes in each message between replicas. The log's frames and the peer protocol changed, and their numbers did not.

**Since then.** Two histories that began the same term at the same index had the same outline, and one of 16 terms could be outrun. [Both are fixed](two-histories-share-a-term.md).

**Who tried to break it.** An independent check broke the first version, in which the history that began a term first always gave way. A restored group that stays in a term for minutes
outlasts the true history's term of that number, and the true one was then accused. `forks::a_long_term_on_old_disks_accuses_no_newer_one` has that case.
It then had two newer disks give way to an old one when neither had served since the first visible difference. The one that has served longer is now kept.
