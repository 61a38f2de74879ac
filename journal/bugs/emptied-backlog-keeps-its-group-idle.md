# After a stoppage, the Rust client could leave a group idle

One of two open groups got no new ids, for as long as the other kept up. No answer was wrong, and no release had this.

**Found by** its author, in two of five runs of `slow-commits-keep-all-groups-open.py`, which passed but counted one group.

**Cause.** [Steering](../serving-a-backlog.md) counts a backlog's new calls from a list that also names some which have left. That list is cleared when the next call comes, and none came.

**Fix.** The count is at most the calls that wait. The test is `nothing_is_ahead_of_a_new_commit_once_a_stoppages_calls_have_gone`, in `crates/client/src/backlog.rs`.
