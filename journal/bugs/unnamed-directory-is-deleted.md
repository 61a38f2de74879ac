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

**What remains.** A stranger's `run-N` or `damaged-N-run-N` that is copied alone into a directory which is rightly named is taken for the replica's own. A run does not say whose it is,
and cannot be opened without its log. `deletions::a_run_that_was_put_into_another_replicas_directory_stays` is expected to fail.
Three cures were weighed, and none was built. To keep every run that the log does not name would leak a merge's output with each crash. A mark of the owner in a run's number would upset the order of the numbers, on which lending relies.
A trailer that names the owner would do for whole runs of later builds, and needs a new format.

**Tests.** `directories::files_that_are_not_known_to_be_a_replicas_own_stay_when_it_has_caught_up`, four unit tests in `crates/storage`, and `testing/defects/unnamed-directory-is-deleted.py`.
