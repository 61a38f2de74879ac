# A notary could overlook the last commit in its log

**Fixed.** **Found** by [reading](../runs/breaking-parcels.md). `c05bddb9` has the same code. No wrong answer has been seen or staged.

**What was wrong.** A notary says that no commit which its node has helped to save is above some timestamp. That keeps a catalog that has gone back from giving timestamps below a commit.
It searches its log only up to the stored end, but noted Raft's end as searched. The two differ if an entry and a question come in the same turn. It then left that entry out until it had applied it, or had a later commit.

For a wrong answer, the catalog must have gone back, and every holder of the commit among those that answer must have been caught so.

**Fix.** It notes the stored end.

**Tests.** Builds with debug assertions now compare each answer with the last entry that is not applied. Without the fix, that failed `naming::a_feed_that_is_first_read_under_load_has_every_commit_after_its_hold` on `5b0a39e1`. There is no script that aims at that turn, and no planted bug.
