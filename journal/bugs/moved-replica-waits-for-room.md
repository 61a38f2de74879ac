# A replica that was moved for lack of room waits if its spare fills too

**What you would see.** A replica is moved to a spare that then has no room for the copy. It logs an error and waits, and its group has one table too few. Sales go on.

**What to do.** Make room on that spare, or add another.

**Open.** It is [moved on only to a node with room](repair-deletes-last-good-copy.md#moving-it-instead). To give it back to its former holder, for a repair in place, was not tried.

**Expected to fail:** `moved_for_room::it_is_repaired_though_the_only_spares_room_has_gone_meanwhile`.
