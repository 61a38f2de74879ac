# A replay must match its vote

**Problem.** A vote is [not written down](one-forced-write.md). A shard's new leader runs again the committed
branches that its log lacks, and halted only if one *failed*. One that succeeded with other bytes went
unnoticed, although readers may have seen the first result. That takes a build that patches or formats
differently, a bug, or an earlier commit that a decision group has lost.

**Decision.** A vote carries a hash of the branch's writes. The commit record and the feed keep it, and a
new leader that gets another hash halts, keeping the commit. [operations.md](../docs/recovery.md#a-commit-that-comes-out-differently)
says what the operator does. It costs eight bytes for each branch in the vote, the log and the feed.

**What the hash covers.** Keys, and the bytes written to them. It leaves out checks, which a replay does not
repeat, and covers an addition by its delta alone, because additions that were pending together may be
replayed in another order. It guards against accidents and not against an attacker, so it is 64 bits of XXH3.

**The other option,** argued and not built, was to put the rows themselves in the commit record. Nothing could then
differ. But a small patch to a large document would send the whole document through the decision log, which
is the one log that buyers wait for.

**Why it was missed.** The simulator runs one build, and the code is deterministic, so a replay there could differ
only through a bug in its order, which the history checker does catch. The one script in which a replay
goes wrong used a refund of a lost sale, and that fails outright. The new script uses two patches and loses the
first. The planted bug `replay-differs-unnoticed` shows that it bites.

**The format.** Commit records changed, so directories have format 8. This build refuses those of format 7 and
changes nothing in them. There is no upgrade, since there has been no release.
