# An undated snapshot cannot be pinned after an election

**What you would see.** Commits have gone undated for over 30 s, and the catalog changes leader. A pin of a snapshot from just before that gets 410.

**What to do.** Pin without naming a snapshot, and read at the one that you get.

**Open.** Without a date, [only the leader that issued a timestamp](undated-spell-refuses-pins.md) knows its age.

**Expected to fail:** `orders::an_undated_snapshot_can_be_pinned_after_an_election`.
