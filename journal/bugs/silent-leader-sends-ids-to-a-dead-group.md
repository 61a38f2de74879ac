# While one leader was silent, the Rust client drew ids for a group that was down

**Found by.** `closing::every_shard_changes_its_leader_while_a_decision_group_is_down`, once, at a load average of 120. A commit ended as unknown after a minute, and its id was of the group that was down.

**Cause.** A client that trusts no leader drew its ids for all the groups, as in release 0.4. It stops trusting one after 300 ms of silence. That this happened in that run is inferred: ten more runs passed.

**Fix.** It then keeps to the groups whose leaders some coordinator still names, if there are any. During an election in the only group that is up, ids still go to all.

**Test.** The last case of `new_work_avoids_a_group_whose_leader_is_missing_silent_or_slower_than_most`, in `crates/client/src/routes.rs`.
