# Newer disks that were put back one at a time could all count as lost

**How it showed.** Every coordinator was restored from a backup by mistake, and the newer disks were then put back one at a time, while one link was cut. `status` ended with "catalog waits: every replica
has lost its disk. Restore one of them.", though each disk held everything.

**Causes, and fixes.** The old disks had served nobody, but had left three things that counted against the newer ones. A quiet log that holds only elections need not contradict the true one, so [no fork shows](old-majority-reuses-a-term.md).

| the old disks had | now |
|---|---|
| Taken [generations](../old-disks.md). | A replica that is suspect anyway does not become lost by that. It begins its inquiry again, and takes a later one. |
| Marked the entries of their elections. | A leader raises no marks until its group serves. |
| Halted, and told the newer disks so. Their leader then halted too. | A replica takes that news only from the leader that it follows. |

If every replica does count as lost, `status` now names the one with the longest log, and the command.

**Tests.** `forks::newer_disks_that_are_put_back_one_at_a_time_need_no_operator`, in 36 cases, and the model. [The script](../../testing/defects/newer-disks-count-as-lost.py) showed it on real processes, and now passed ten times of ten.

**Cost.** A rebooted disk that is old only by its generation is no longer proved old. It still takes no part before it has caught up.

**Who tried to break it.** An independent check broke it twice, with a backup of a stopped group that then ran for minutes. [Both are fixed](old-majority-reuses-a-term.md).
