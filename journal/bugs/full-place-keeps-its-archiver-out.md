# A full place kept out the archiver that would have pruned it

**Found by.** An independent attempt to break [the fix before](copied-archive-loses-its-log.md). That had caused it.

**Cause.** A writer noted where the archive is before anything else, and failed if there was no room.

**Fix.** If nothing but that note has changed, the write may fail, and is tried again at the next start.

**Test.** `copies_at_two_disks_roots_have_two_holds_and_a_full_one_opens_at_another_path` in `crates/cli/src/archive/place.rs`.
