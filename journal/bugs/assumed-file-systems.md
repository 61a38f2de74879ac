# A node assumed too much of its file system and its container

**How it showed.** `testing/defects/overlayfs-blocks-the-leader.py`: overlayfs rejects `RWF_NOWAIT`, so the core thread read from the disk, with no warning.
Trying other file systems found one more. On those that report no size (ramfs, tmpfs with `size=0`), groups formed and no commit ever ended. Sizes from 256 KiB to 15 EiB worked.

**Fix.** Where that flag is rejected, the node asks `mincore` whether the range is cached, and treats a miss as it does elsewhere (`crates/server/src/disk/file.rs`). That costs three more system calls for each block, on those file systems only.
Calling every read a miss would have been simpler, but a caller that keeps no blocks would repeat its lookup for ever. The same would happen where reads do not fill the page cache,
so a file that is not cached just after a read goes back to waiting. That case has a unit test, and has not been tried on ZFS.

The script cannot tell a read of a cached block from one that waits, so it still counts some, and passes because of the warning.
An independent check traced `mincore` too, on a real overlay. Each of the 87 reads came straight after an answer that the block was cached, and none after any of the 126 misses.
It also found that a file went back to waiting for good, if a cache under pressure dropped one page between a read and the look at it. Now the next read corrects that.

A size of zero counts as unlimited. The start warns of a file system that does not last, and refuses limits on threads and on a file's size, which would otherwise end the node at some later merge (`crates/server/src/container.rs`).
Refusing overlayfs and tmpfs was rejected: `dev` and `demo` must run there.

**Tests.** `a_file_system_with_no_reads_without_waiting_still_reports_a_miss`, `one_page_that_is_dropped_as_soon_as_it_is_read_does_not_make_every_later_read_wait`,
`a_miss_is_known_without_reading_unless_reads_do_not_fill_the_cache`, `a_file_system_that_reports_no_size_is_not_taken_to_be_full` and `a_limit_that_would_end_the_node_later_is_named_at_the_start`.
