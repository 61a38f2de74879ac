# Two histories that begin one term at one index are misjudged

Open. It takes a majority of a group restored from backups, which then serves clients. When a replica with the commits that they lack comes back, [all should stop for an operator](old-majority-reuses-a-term.md).
They may not, if both histories began the same term at the same index. That is what happens when the backup is of a stopped group: its next election has the same number both times.

**Cause.** Replicas compare outlines, which have each term's first and last index (`crates/replica/src/terms.rs`). The shorter of these two histories looks like a part of the longer.
They differ only in checksums, which a replica has only for the entries still in its log.

In each test the true history sells a seat in that term, and the old disks then sell more in theirs.

| when | what happens | expected to fail, in `forks` |
|---|---|---|
| The third replica returns, and the old disks have trimmed their logs. | It takes a copy of their table and sets nothing aside. The last copy of the sale is gone, and the seat is sold again. | `old_disks_do_not_overwrite_a_third_that_has_served_in_the_same_term` |
| The same, with their logs whole. | The group stops serving, but no replica reports two histories. The third stays "catching up". | `two_histories_that_have_served_in_the_same_term_are_reported` |
| Two newer disks are put back, begin a term, and meet an old one before they serve. | The histories seem to part where that term begins, so the newer ones seem not to have served since. Both set their files aside, and the group waits. | `newer_disks_that_have_served_in_the_same_term_do_not_give_way_to_an_old_one` |

**What is left to try.** No fix has been tried. A leader could put a random number in the first entry of its term, and the outline could carry it. Two terms of one number would then differ from their first index.
That changes the log's entries and the peer protocol.

**Meanwhile.** Repair a replica with an empty disk, never a backup. If a majority has been restored, copy the files of the other replicas before you start them.
