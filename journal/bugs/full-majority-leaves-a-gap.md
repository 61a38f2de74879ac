# Full disks on a majority leave a gap in the old log

**Open.** If most coordinators' disks are full, and those nodes stop while the others are behind, a few entries can be missing from every member's old log. An archiver or a reader of the feed that had yet to read them meets a gap. No commit is lost from the cluster.

**What to do.** Make room, and take a new backup.

**How it shows.** Seed 2000221 of `archive` fails since the commit path's messages changed, with "every member lacks some of catalog's log after 0".

| at | what happened |
|---|---|
| 1.4 to 1.6 s | The catalog logs entries 8 to 10. Node 2 is down with a full disk, and stays at 6. |
| 2.2 s | The disks of nodes 0 and 1 are full. Both apply 10, and neither can write a file of the trail. |
| 2.3 to 2.9 s | Both stop, and later start again. |
| 2.8 s | Node 2 has room, and has applied 12. Its next file begins after 10. |

No member ever had a file for those three entries. By inference, checkpoints passed them on the full disks, and node 2 then caught up by a copy of the table. The trail gives way on a full disk by design, so that the log can be cut.
[The check excuses that](../corrected-checks/a-trail-that-no-disk-could-keep.md) only if every disk was full at once, and here one had room. It is left as strict as it was. Whether earlier builds have the same gap was not tried.

**A fix to try.** A member without room keeps the log uncut, within its reserve, while a member with room has yet to file those entries.

**Expected to fail:** `old_log_outlasts_two_full_disks_while_the_third_member_is_behind`, in the simulator's seeds. The seed goes back to `regressions.txt` once it passes.
