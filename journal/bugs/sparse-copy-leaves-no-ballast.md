# A sparse copy of a data directory left no ballast

**Found by.** An independent check against outside tools' documents, on release 0.4.

**Cause.** Since 0.4 the ballast is only allocated, so it reads as zeros, and `rsync -S` makes a hole of it. A start took the file's size for its room.

**Fix.** Each start allocates it again. Where the file system cannot, it is written with noise unless it begins with that.

**Test.** `tests/test_ballast.py`, and `ballast_of_zeros_is_written_again_where_it_cannot_be_allocated` in `crates/storage/src/directory.rs`.

**Cost.** Two calls of `fallocate` and two syncs of a clean file for each replica's start, on the merges' thread.
