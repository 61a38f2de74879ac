# A fixed number of decision groups

**Problem.** Groups [opened by load](open-groups.md), and slowness passed for load. A slow commit opened more groups, whose syncs kept commits slow, so [one collapse](bugs/slow-commits-keep-all-groups-open.md) and [another](bugs/overload-outlasts-a-pause-on-a-slow-disk.md) outlasted their cause.
And to have groups to open, every cluster of twelve had eleven, all of which an application's own ids keep busy. At the peak on one machine of 32 cores, with such ids, release 0.4 had these medians and p99s in ms, in turns:

| | first | second | third |
|---|--:|--:|--:|
| Eleven groups | 108; 1,431 | 75; 340 | 299; 100,099 gave up |
| Three | 40; 133 | 31; 138 | 30; 110 |

**Decision.** The count that coordinators name is a function of the layout (`crates/model/src/open_groups.rs`), and `init` makes no more groups than that.
[The other design](fixed-groups-mended.patch) keeps opening by load, and mends it.
