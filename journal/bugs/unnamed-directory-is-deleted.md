# A directory that named no owner was taken, and its files deleted

**How it showed.** An independent check removed `identity` and `owner.…` from a replica's directory, and started a node of another cluster there.
The node set the files aside, caught up with its own group, and deleted them.

**Cause.** Catching up makes up only for a replica's own files. Nothing checked that they were its own.

**The whole kind.** We read every call that removes or overwrites a file in a data directory.

| what was lost | now |
|---|---|
| Logs, runs, archives and earlier `damaged-*` files, in a directory that names no owner | Set aside and kept for an operator. |
| A log of another identity, beside ours. None of its frames had our salt, so it passed for empty and was **overwritten**. An operator who put recovered files back without their `identity` did this. | Recognised by two leading frames whose unsalted checksums hold. All the directory's data is kept. |
| Another replica's `owner.…` file beside our identity, which is the only sign that two directories were mixed | The start is refused. |
| Another replica's `damaged-*` files, brought into a directory that is rightly named. A later reading of every deletion found this. | Kept, if a start finds that replica's `damaged-N-identity` among them. |
| An operator's `log-0.bak`, `run-book` or `damaged-1-log-0.bak`, which matched by their prefixes | Only the exact names that a replica gives are touched. |

**Options.** Refusing to start is simpler, but a node that has lost both files of its own would then wait for an operator. Renaming the whole directory is atomic, but fails on a mount point and moves only the link
if it is a symbolic one. So the files get the `kept-*` mark that a vouch already uses. The mark is written before the first rename, and the label after the last, so a crash in between loses nothing.

**Runs that come alone.** A stranger's `run-N` or `damaged-N-run-N` in a directory that is rightly named was taken for the replica's own, since a run did not say whose it is.
Its number now begins with up to six digits of a hash of its cluster, group and seat (`crates/storage/src/table/mark.rs`). A start that finds another's keeps it, with all that is set aside.

| option | verdict |
|---|---|
| Keep every run that the log does not name | Each crash would leak a merge's output. |
| A trailer that names the owner | It needs a new format, and a copy must be the source's byte for byte. |
| A mark in the number | Chosen. We had thought that it would upset the order of the numbers, on which lending relies. It does not, since unmarked numbers are all lower. An earlier build counts on from the highest, and so keeps the mark. |
| A mark from the node's name, or the directory's salt | A successor inherits files, and a repair draws a new salt. Either would have a replica keep its own waste for good. |

**Cost.** Each run takes 8 more bytes in a checkpoint. Two seats share a mark once in a million.

**What remains.** A run that an earlier build or a restore wrote has no mark. Its name and its bytes could be those of the replica's own leftovers, so any rule treats the two alike, and to keep both would leave a full disk no room for a repair.
The same goes for a `damaged-N-log-N` without a run or an identity beside it. Files that are brought in while a repair is under way are looked at only by the next start.
`deletions::a_run_of_an_earlier_build_stays_too` is expected to fail.

**Tests.** `directories::files_that_are_not_known_to_be_a_replicas_own_stay_when_it_has_caught_up`, two in the simulator's `deletions`, four unit tests in `crates/storage`, and `testing/defects/unnamed-directory-is-deleted.py`.
