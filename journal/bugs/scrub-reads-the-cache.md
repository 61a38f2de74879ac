# The scrub read the page cache

**How it showed.** A byte was changed on the device under a cached file, on one replica after another, and each then completed a scrub. Once the file systems had been mounted
afresh, no good copy was left.

**Cause.** The scrub used ordinary reads, which also kept the files in the cache.

**Fix.** `File::read_from_device` opens the file again with `O_DIRECT`. Where that is refused, it drops the file from the cache first. The scrub uses it, and so do a digest, the
check of a run that has been copied, and [a source's check](repair-deletes-last-good-copy.md). Other systems than Linux still read through their cache.

**Tests.** `damage_beneath_the_page_cache_is_found` in `testing/sim/tests/scripted/scrub.rs` fails on the old code. One in `crates/server/src/disk/file.rs` counts what the kernel fetches for a cached file.

**Cost.** A copy reads each run back from the device, and a digest reads the whole table from there.

**Who tried to break it.** An independent check read it, and found nothing.

An independent check ran its script once more, unchanged, after the fix, and it passed.
