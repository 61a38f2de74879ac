# A replica applied missed entries that a founder had overruled

**Fixed.** It came with [refounding](../refounding.md), and was in no release. It was found by reading, and no random seed is known to have met it.

A hollow replica fetches the entries between its table and its log from any peer. Raft does not see them. They were checked against the table, and never against the log.

| way in | what the script does |
|---|---|
| The peer has been overruled. | A deposed leader answers a replica whose log has skipped into the new era. `a5a4be66` closed this one, by comparing eras when a chunk arrives. |
| The entries are overruled after they arrive. | A batch goes on beyond the gap. The shard is refounded without its last entry, and the founder's skip widens the gap before the batch has been applied. |

In the second, the replica's outline got the overruled entry, and a healthy peer then took its own disk for a bad one. We saw no wrong answer, but the table was not the one that its log describes.
The window is a turn or two, or as long as a full disk keeps the batch from being applied. Our first script passed on the old code, because four entries fitted in one turn.

**The fix** moves the check to where an entry is applied (`Gap::next_entry`).

- Whatever was fetched is dropped when the replica's term enters another era.
- Nothing is taken while its log ends in an earlier era than its term. A founder can have it skip to an entry of the old era, which the first fix would have taken for agreement with an overruled peer. That way in is only argued.
- The last entry must be the very one after which the log begins, and none may be of a later term. This holds in every group, so it also covers a history that an operator has overruled.

**Tests.** `absence::no_missed_log_is_taken_from_a_peer_that_a_founder_has_overruled` and `absence::what_was_fetched_before_a_refounding_is_not_applied_after_it`.
The planted bugs are `missed-log-from-an-overruled-peer` and `missed-log-outlasts-its-era`.
The second removes both of the first two rules, since the script's batch arrives after the replica has heard the founder's term. `fetched-batch-outlasts-its-era` removes the first alone.
