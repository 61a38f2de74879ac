# The check demanded trails that nothing promised

Seven runs on `8d7ad85c` failed with "every member lacks some of" a log. One was [a bug of the nodes](../bugs/copied-table-costs-the-feed.md). In six the check was wrong.

| runs | what happened |
|---|---|
| `archive` 16022000020. `split` and `split-alone` 16022020000 and 16022520188 | Two or three of a group's disks were harmed in turn. The faults take a disk for repaired once its replica is sound, which is before it has fetched the trail. That loss is real, and is [a stated limit](../../docs/backup.md#what-a-lost-disk-costs). |
| `archive` 16022510108 | Entries 1 to 4 were dropped before any reader held them. A power cut brought back the removed files of 1 to 3, and the check demanded everything from there. |

**The change.** The faults are as before, so no run changes. A gap that every member has is now allowed in two more cases:

- It ends before the consumer's first answer, and so before its hold. The catalog needs no hold, so this never applies to it.
- For each of its entries, some harm took a copy while a minority of the other disks had lost theirs, and had yet to fetch it again: `cluster/harms.rs`.

To make the faults wait for each trail was the other way. That would have harmed the tables less often.

**Is it as strict?** What any member lends, all must, as before. On the nodes of `8d7ad85c` the six runs pass, and `archive` 16022000057, which has the real bug, still fails.
In `allowances.rs` a gap still fails if each disk had fetched the trail before the next went, if the gap was there before the disks went, or if it reaches beyond the first hold.

It allows a little more than it must:

- A harmed disk is taken to have had every entry up to the next leader that is seen, which may be 400 ms later. After a flipped bit, that is up to its repair.
- A member's move counts as a lost disk, unless its node is leaving and running.
- Of a gap beyond every member's last file, only the first entry is judged.

**Review**, by a model that wrote none of this, from the code. It is as strict for what is promised. An excuse needs one more harmed disk than a minority, the first hold is dated no later than it was made, and each later gap is judged by itself.
Two more things pass. Before an allowed gap the members' logs are not compared, as with a full disk before. And a harmed disk counts as lost until it has the file, however long that takes, so a member that never fetches is caught only while another still has the entries.
