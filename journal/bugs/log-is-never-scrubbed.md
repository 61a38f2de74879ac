# The scrub never read the log

**How it showed.** One replica after another had a byte of its log or its `identity` changed, and each then completed a scrub. After a restart no good copy was left.
On a quiet group the log is the only copy of the data for months.

**Cause.** The scrub read only runs, and only through handles that were already open. So it did not miss a file that had been deleted, either.

**Fix.** A pass reads the identity, every run and every file of the log, each by its name, as the next start would.

A damaged log is not set aside, as a damaged run is. If all three logs were damaged, that would throw away the only good copy, which is in memory. The replica logs its
entries and its checkpoint again, in another file, and then removes the bad one. A damaged or missing identity is written again too.

**Tests.** `testing/sim/tests/scripted/scrub.rs` harms all three replicas at once, in four ways, and then cuts the power. `crates/storage/src/log/upkeep.rs` has the cases in one file.

**Cost.** The scrub reads up to 1 MiB a second while it is in the log. The log is written again [a file at a time](own-writes-fill-small-disks.md).
The log's record of the scrub has changed.

**Who tried to break it.** An independent check found that after a restart, a file that was being reused passed for damaged. It also found that a long log was never written
again and stopped the scrub, that a deleted identity cost a rebuild, and that an unreadable file among those set aside condemned a good directory. All four are fixed, and have tests.

An independent check ran its script once more, unchanged, after the fix, and it passed.
