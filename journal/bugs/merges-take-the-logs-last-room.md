# Merges took the last room of a log that could not be cut

**What happened.** Seed 4,735 of `cramped::churn` left a replica with nothing free for good. It had the group's only table, so its log could not be cut, and its largest
file was too large to be written again in the room that was left. Each short step of a compaction then logged a page and freed less. The steps used up both
ballasts. When a peer came back, there was no room for the record that would have cut the log. No data was lost, and the other two replicas went on.

**Fix.** While a log can be neither cut nor written again, merges leave it as much room as a ballast has (`crates/replica/src/space/log_files.rs`).

**Test.** `nor_does_anything_in_the_runs_that_once_failed`, in `testing/sim/tests/scripted/cramped.rs`. It fails on `5579fff`, and passes there with only this change.
On later commits that seed takes another course, so no planted bug guards the fix.
