# A table that outgrew its share of open files stopped the node

**How it showed.** It was found by reading. A table kept each of its runs open, and a run has about 32 MiB. [Clients and strangers](connections-use-up-files.md) may take five eighths of the limit on open files.
So with a limit of 4,096, a node with more than about 45 GiB could fail to open its next file, and exit. A group's replicas are alike in size, so they might all do so.

**Fix.** A node's logs and tables share a fixed number of descriptors, a little over a quarter of the limit (`crates/storage/src/open_files.rs`). Beyond that, the files that have not been used lately are closed,
and opened again by name. Two things had stood in the way.

- The core thread must not wait for the disk. So a lookup in a closed file is a miss, and the job that fetches it opens the file.
- A digest, a merge and a copy go on reading runs that have been removed. Such a file is kept open, or, if too many are, renamed to `removed-N` until its last reader is done. A start removes any that are left.

A file with unsynced writes is never closed, since its sync must see any error.

**Tests.** `crates/storage/src/table/tests/files.rs`.

**Cost.** One uncontended lock for each read. With more files than descriptors, some lookups wait for a fetch.

**Who tried to break it.** An independent check read the locking, and ran nodes with the lowest limit that they accept, with up to 96 runs, 103 kills and 7 wipes. Every row was right. It found by reading that
the renaming could fail on a full disk, and the file is now kept open in that case. Its runs never needed a renaming.

A rename can fail on a full disk, and the file is then kept open instead. `such_runs_are_removed_although_the_disk_has_no_room_to_rename_them` fails without that.
