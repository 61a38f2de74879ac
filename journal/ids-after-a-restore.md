# Ids after a restore

**The problem.** An id may be dated three hours ahead. If it committed after the archive's end, and was resolved in the restored cluster once its date had come,
the answer was `cancelled`. That tells the caller that nobody ever paid, though the old cluster may have had the ticket sent.
The simulator's check excused exactly this case.

Such an id cannot be told from a new one whose request was lost. So one of the two must get the other's answer.

| option | verdict |
|---|---|
| Doubt only ids that are still ahead when they are resolved | The first design. It keeps `cancelled` for new work, and gives the wrong answer. |
| **Doubt every id up to three hours after the restore** | Chosen. `resolve` logs the cancellation as ever, and answers "expired". |
| Accept ids only a few seconds ahead | It would shorten the doubt, and break programs that follow the release's documents. |
| Have the old cluster commit an early id only once the archive knows of it | A backup that has ended learns nothing more, and an archive must never delay a sale. |
| Put the cluster's mark in new ids | Callers are told to make their own ids, with any library. Our clients [date theirs by the cluster](bugs/old-id-runs-again-after-a-restore.md#ids-that-the-clients-make) instead. |

These were decided by argument.

**The price.** For three hours, whoever resolves a new id that has no outcome is told to look for the order. That includes a `transact_with_id` whose body declines.
The id can no longer commit by then, so what the caller finds is final. A resend still gets an outcome.

**What remains.** An old id from a fast clock that is *sent again* runs in the restored cluster, once, and the answer says what happened there.
To refuse it would be to refuse all work for three hours.

**A second way to the same answer.** The date of the restore is the lowest that the new cluster's clocks have given, so that clocks which begin ahead do not expire all new ids.
Clocks that were behind, even for a moment, thus ended the doubt too early. The doubt now also counts from the restoring machine's date, or the archive's last if that is later.
It is stored as a second `Tail::Restored` before the first, which earlier builds of format 12 read and overwrite.
