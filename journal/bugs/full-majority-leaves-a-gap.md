# Full disks on a majority left a gap in the old log

**Fixed** for a log and table that are smaller than one file of the log, as the catalog's are. A larger one must still be cut to make room, which is [`archive-has-gaps`](archive-has-gaps.md).

**What a user saw.** Most coordinators' disks were full, and those nodes stopped while the others were behind. A few entries were then missing from every member's old log, so an archiver met a gap. No commit was lost from the cluster.

**Cause**, from the trace of seed 2000221 of `archive`:

| at | what happened |
|---|---|
| 1.4 to 1.6 s | The catalog logs entries 8 to 10. Node 2 is down, and stays at 6. |
| 2.2 s | The disks of nodes 0 and 1 are full, so neither can write a file of the trail. |
| by 2.6 s | Node 1 tries a compaction, which begins with a checkpoint at 10. The catalog has no runs, so that frees nothing. The log is cut at 9. |
| 2.66 s | Node 1 leads, has node 2 skip to 9, and offers it that checkpoint. |
| 2.8 s | Nodes 0 and 1 stop, and forget what they had only in memory. |

**Fix.** A compaction is put off while the trail has no room for wanted entries, if the log since the last checkpoint and the table together are under one file of the log (`is_compaction_not_worth_a_gap`).

**What was not built.** A member without room could keep its log uncut beyond that. But those entries take as much room in the log as in the trail, and that is the last of the reserve, without which a full disk never recovers.

**Tests.** `backfill::a_member_that_was_behind_files_what_two_full_disks_could_not`, and the seed in `regressions.txt`.
