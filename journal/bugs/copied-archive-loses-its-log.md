# A copy of an archive lost its log to the original's archiver

**Found by** an independent check of the operator's tools.

**How it showed.** A second archive was begun as a copy of the first, and given its own archiver. While that was away, the log was dropped within seconds, and no alert fired.

**Cause.** Holds went by the id in `identity`, which a copy has too.

**Fix.** That file now ends with where it was last written: the place's name, and a directory's inode. A writer that finds both changed takes another number for its holds, and says how to release the original's. Release 0.4 reads past that ending.

| dropped | why |
|---|---|
| The name alone | Two archivers may mount one place at different paths, and a renamed archive would leave a hold that alerts for ever. |
| The inode alone | Some file systems change it, and so does putting a directory back. |
| Asking the cluster whether somebody else moves the hold | It is exact, but needs a new message, and works only while both run. |

**What remains.** A copy at the same path on another machine, a clone of a whole file system, and a copy made before this build first wrote to the original still share a hold.

**Tests.** `a_copy_of_an_archive_has_holds_of_its_own_and_one_that_is_renamed_keeps_them` in `crates/cli`, and [the script](../../testing/defects/copied-archive-loses-its-log.py).

**Cost.** An archive that is moved to another file system or bucket leaves an alert, until `archive release --id`.
