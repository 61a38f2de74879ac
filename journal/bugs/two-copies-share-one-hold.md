# Two copies of an archive shared one hold

**Found by.** An independent attempt to break [the fix before](copied-archive-loses-its-log.md).

**How it showed.** Each was at the top of its own disk. While one's archiver was away, the other's let the log go.

**Cause.** A copy's number came from its inode alone, and every disk's root has the same.

**Fix.** It comes from the path too.

**Test.** `copies_at_two_disks_roots_have_two_holds_and_a_full_one_opens_at_another_path` in `crates/cli/src/archive/place.rs`.
