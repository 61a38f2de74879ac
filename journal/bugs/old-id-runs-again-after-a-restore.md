# An id from a fast clock commits again in a restored cluster

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A buyer's clock is ahead, and her purchase commits after the archive's end. She sends it again to the restored cluster, and it runs, where any other old id gets 410. For three hours `resolve` also says "expired" of new ids that have no outcome.

**Cause.** Only its date says whether an id is from before the restore, and that may be three hours ahead.

**Why the restored cluster cannot tell.** Assume that callers may make their own ids, that a cluster commits one at once though it is up to three hours ahead, and that no commit waits for the archive. Take an id dated a minute after the restore, which arrives then. In one history a fast clock made it, and it committed after the archive's end. In the other a right clock has just made it. The archive and the request are the same bytes in both. So to refuse the first is to refuse every such sale for three hours.

A later attempt to refute this, by argument, failed:

| idea | why it fails |
|---|---|
| The archive records how far ahead ids have been | The first fast id may come after its end. |
| The old cluster takes a fast id only under a lease that the archive has | It drops the second assumption for the first such id, and for all of them beside a backup that has ended. |
| The restored cluster refuses those three hours, and dates its own ids beyond them | Callers' ids are still refused, and timers, which count from an id's date, would be three hours late. |
| The restored cluster asks the old one | It is usually gone. |

The restored stores have the purchase once, and its seat is checked again. Only what the application did on the first answer, such as sending a ticket, can happen twice.

**Considered, and not built.** Refusing only ids that are still ahead when they arrive would pass the test, but the same id would run a minute later. Dropping an assumption means accepting ids only seconds ahead, or a cluster's mark in every id. Either breaks programs that follow the release's documents. [The design](../ids-after-a-restore.md) has the other options.

**Expected to fail:** `open::archives::an_id_that_committed_after_the_archives_end_does_not_run_again`.

**An independent review**, by argument alone, found that the argument stands for ids that callers make. It does not cover those that the clients make. A mark need not be in every id: the clients could mark theirs with the cluster, or date them by it, while unmarked ids keep the present rule. That is left to try.
It has not been built. It would change all five clients, and would not make the expected failure pass, whose id is the caller's own.
