# An id from a fast clock commits again in a restored cluster

**What you would see.** An id that was made by a fast clock without asking the cluster, and committed after the archive's end, runs again if it is sent to the restored cluster.

**What to do.** Take ids from a client. After a restore, resolve other old ids, and do not resend them.

**Open** for ids that callers make, and fixed for [those that the clients make](#ids-that-the-clients-make). The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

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

## Ids that the clients make

A review found that the argument stands only for ids that callers make. Each coordinator now tells the latest date that most clocks allow, as `Leaders.latest_ms` and the header `Ledgerline-Latest-Ms`.
The five clients and the command take their clock's lead over that off each new id. So such an id is dated before any later restore, and gets 410 by the rule that was there.

| option | verdict |
|---|---|
| **Date ids by the cluster** | Chosen. No rule, stored format or cluster version changes, and either side may be of `c05bddb9`. A fast client's carts no longer lapse late, either. |
| Mark ids with the cluster | By argument. It needs the same first contact, and then a rule, a stored mark and a way to tell a mark from random bits. A client that has yet to hear of the restore would have its new ids refused. |
| Send the sender's clock with each commit, for the restored cluster to take off | By argument. The clock may have been put right since, or another machine may resend. |
| Run the cluster's date on by the steady clock | By argument. That stands still in a frozen virtual machine, whose right clock would then give old ids. So the clients keep a lead, and drop it when their two clocks part by a second. |
| Tell the date that the server gives its own ids | By reading. After an outage that may be the log's, hours behind, which would pull right clocks back. |

The lead counts from when the question was sent, so a slow answer or a paused client never makes a right clock seem fast. A lead of over six hours is left in, and the cluster refuses such ids as before.

**The first id** is the hard one, since a client has heard nothing yet.

| client | a commit that draws its id | an id to save |
|---|---|---|
| Go, Java | Waits for a probe's answer, which its send did anyway. | The same, for up to 2 s. Java waits up to its timeout, or until every connection has failed. |
| TypeScript | The same. | `newId` cannot await, so a worker thread asks while it blocks. That took 0.24 s, once. |
| Rust | Asks for the leaders. | `connect` has asked. After `new`, call `check_clock`. |
| Python | Sends its date as `Sender-Clock-Ms`. If that is ahead it gets 429, and draws again. | Makes an empty read, and blocks. |

**What failed.** Python first asked before its first commit too. That cost every short-lived process a round trip, and six tests that watch the first request failed.
The header was first called `Ledgerline-Clock-Ms`, but nodes reject unknown names with that prefix, so `c05bddb9` would have refused every new client.

Java first waited 5 s, and TypeScript 2 s with its worker's start. On a busy machine both used that up in loading their own code, and `test_restores.py` saw their saved ids run again.

**What remains** are ids that were made without the cluster's date, which are as a caller's own:

- While no coordinator answered, or by nodes of `c05bddb9`, which do not tell it. In Python that includes a first commit whose first send has no answer.
- While too few right clocks were heard. With one coordinator of three an hour fast and another down, the date that was told was an hour ahead.
- By `ledgerline id` with no cluster file, `TxnId::generate`, Python's plain `new_id()` before any client has had an answer, or a bundled TypeScript client's `newId` before its first answer.

**Tests.** `sdk/conformance/test_restores.py`, whose twelve ids all ran again with `c05bddb9`'s nodes, and `tests/test_client_clocks.py`.
