# A table that is no longer given up

**What changed.** `Script::with_a_table_given_up` in `estates.rs` also withholds the follower's `Cramped` messages, and lets ten more seconds pass before it waits for the table to go. Two tests begin with it:
`a_table_that_was_given_up_is_not_copied_into_an_heir` and `a_table_that_was_given_up_has_no_digest_and_begins_no_backup`.

**Why.** They need a follower that has deleted its table, in a cluster with spares for a split. Such a follower [is now moved to a spare](../bugs/repair-deletes-last-good-copy.md#moving-it-instead), so both failed before they had reached their subject.

**Is it as strict?** What they demand of that follower is unchanged, as are their limits from there on. They must still catch `deleted-table-supplies-an-heir` and `hollow-replica-begins-a-backup`.

**Review,** by a model that did not write the change. It is as strict, by reading. Only the scene changed: the ten seconds are the replica's wait for a move, and come before the step that the tests time.
The scene still fails unless the follower ends up with no table. `moved_for_room.rs` covers the path that it now avoids. The two planted bugs were not run for this review.
