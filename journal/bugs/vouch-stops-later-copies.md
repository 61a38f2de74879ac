# An old vouch stopped every later copy

**How it showed.** Long after an operator had vouched for a loss, a replica whose disk was 60% full came back from an absence. It would not delete its old table, and filled its disk with the copy.

**Cause.** The mark of an accepted loss was one flag, which was passed to every replica and never cleared.

**Fix** (`crates/replica/src/rollback/quarantine.rs`). Each loss has a name, and protects only the files that a replica had before it caught up with the history that follows. The replica then notes
which those are, in the name of an empty file that outlives its log. Later files are removed as usual. The old flag also failed the other way: a copy that *did* fit deleted the table from before
the loss. That table is now set aside.

**Tests.** The last two in `testing/sim/tests/scripted/replacing.rs`. Both fail on the old code.

**Cost.** A replica that was away during a vouch, and then needs a copy, needs room for two tables or an operator. The log and the messages have a number where they had a flag.

**Who tried to break it.** An independent check found that a vouch for a replica that did not know of its loss protected nothing. Every vouch that risks a loss now does.
