# Two histories that began one term at one index were misjudged

**How it showed.** A majority of a group is restored from backups, and serves clients. When a replica with the commits that they lack comes back, [all should stop for an operator](old-majority-reuses-a-term.md).
They did not if both histories had begun the same term at the same index. That is what happens when the backup is of a stopped group: its next election has the same number both times.
In each of these tests the true history sells a seat in that term, and the old disks then sell more in theirs.

| when | what happened | test, in `forks` |
|---|---|---|
| The third replica returns, and the old disks have trimmed their logs. | It took a copy of their table and set nothing aside. The seat was sold again. | `old_disks_do_not_overwrite_a_third_that_has_served_in_the_same_term` |
| The same, with their logs whole. | The group stopped serving, but no replica reported two histories. | `two_histories_that_have_served_in_the_same_term_are_reported` |
| Two newer disks are put back, begin a term, and meet an old one before they serve. | They seemed not to have served since the histories parted, and set their files aside. | `newer_disks_that_have_served_in_the_same_term_do_not_give_way_to_an_old_one` |

**Cause.** Replicas compare outlines, which had only each term's first and last index. The shorter of these two histories looked like a part of the longer.

**Fix** (`crates/replica/src/rollback/content.rs` and `terms.rs`). A leader begins every entry that it proposes with a *tag* of four bytes, and the outline has each term's tag. It comes from the process's random incarnation
and the time of the election, so no disk has it. Replicas whose outlines differ take nothing from each other, so this covers appends, marks, floors, archived log and copies at once.

Four siblings were fixed with it.

- **The outline had 16 terms**, so old disks could outrun it by holding elections. Checkpoints now keep 1,024. A message has the latest 8, and those at which its receiver's history must be checked.
- **A copy of the table brought no outline.** A rebuilt replica could not see a fork from before its copy. The outline now comes with the checkpoint.
- **It had only entries that were applied.** A replica could hold an acknowledged sale of which its outline said nothing. It now has all that is known to be replicated, and a term's tag as soon as one is logged.
- **A history gave way if it had not served since the first difference that showed.** They may have parted earlier. It now gives way only if the other is seen to have all that it has served from.

**Tests.** The three above, which were expected failures and are otherwise unchanged. `forks::a_fork_is_seen_after_many_elections_by_a_replica_that_has_only_a_copy`, and the unit tests of `terms.rs`.
The planted bugs are `leaders-share-a-tag` and `copy-brings-no-outline`.

**Cost.** Four bytes in each entry, and up to about 12 KB in each checkpoint. The directory format is now 11 and the peer protocol 7, with no migration.
A fork that used to pass unseen now stops the group for an operator. Throughput was not measured.

**What failed.** A tag in the first entry of each term too. One old disk can get a term elected twice in an idle group, and the two histories then differed though neither had logged anything.
Three tests in `gone_back` stopped for an operator. So the first entry stays empty, and a term has no tag until it has a second.

**Limits.** Two histories of one *leader* have one tag. That takes a majority resumed from snapshots of its memory. [Samples of checksums](resumed-majority-overwrites-a-replica.md) show such a fork, and one that lies more than 1,024 terms back.
Two tags are the same once in four billion. While a hollow replica lacks the terms that would decide between two histories, neither gives way or stops, and they ignore each other.

**Who tried to break it.** An independent check restored a majority of groups of three and five at random, let both histories sell and elect, and brought the rest back. Before the fix 35 runs of 400 failed, and after it 4 of 2,700.
In those, a message left out the term that showed the fork, because the entry that it was asked about was the empty first one of the next. Messages now have the entry before too, and 2,000 more runs passed.
A unit test holds the verdicts against the true logs, for every pair of short histories.
