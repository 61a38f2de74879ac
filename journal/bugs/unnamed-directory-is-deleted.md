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

**Runs without a mark.** Those of earlier builds and of a restore had none, and a `damaged-N-log-N` may come without a run or an identity. Their names and bytes could be those of the replica's own leftovers, so any rule treats the two alike.
We had concluded that they must go, since to keep both would leave a full disk no room for a repair. That holds only for a full disk.

| option | verdict |
|---|---|
| Keep them always | A replica with an old table could not repair itself on a disk that is over half full. |
| Keep them until a repair needs the room | It needs a third kind of set-aside file, which an earlier build would not know after a rollback. Not built. |
| Keep them if a start finds over twice their size free | Chosen. A new copy of the table then still fits twice. |
| Mark a restore's runs | Done too, so that a restored replica's own waste goes as usual. Each member's copy gets its seat's mark. |

A replica that still has unmarked runs now keeps its damaged table until an operator removes it. So does one with no run that has lost its identity.

**Where it ends.** On a disk without that room, such files [still go](stray-files-are-still-deleted.md). Files that are brought in while a repair is under way are looked at only by the next start.

**Tests.** `directories::files_that_are_not_known_to_be_a_replicas_own_stay_when_it_has_caught_up`, three in the simulator's `deletions`, five unit tests in `crates/storage`, `test_a_restored_replicas_runs_are_marked_as_its_own`, and `testing/defects/unnamed-directory-is-deleted.py`.
