# A group waited for entries that only a hollow newcomer had

**Found by** the simulator's story `heal`, whose check was then [loosened](../corrected-checks/a-majority-waits-for-a-lost-entry.md).

**How it showed.** The leader of three was wiped while a newcomer copied its table. The third replica's table and the newcomer's log had every entry between them, and the group elected nobody.

**Cause.** A newcomer counted as a lost disk until it had a table, so it could not stand. And it rightly voted for no shorter log.

**Fix.** It is sound once it has reached its floor and another follower's log reaches its own. It is then an ordinary hollow replica, which wins, brings that follower up to date, and hands over. See [the design](../bequests.md).

**Cost.** Until then it asks its peers in each tick how far they are.

**Test.** `moves::a_newcomer_without_a_table_passes_on_the_entries_that_only_it_has`, and the restored check.
