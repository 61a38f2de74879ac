# After a reboot, outcomes wait for a store that they never touched

**What you would see.** After most of a decision group reboots at once, any shard without a majority stops its sales, and the outcomes of all but earlier commits. After most of the catalog does, any decision group that is down stops everything.

**What to do.** Bring that group back, or [vouch](../../docs/recovery.md#after-a-power-cut).

**Narrowed, and open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** Most of a decision group reboots while one shard has no majority. It commits nothing, and resolves no id that is in doubt, even for another store. If most of the catalog reboots while one decision group is down, nothing is sold.
With the default groups, which have the same members as the catalog, the second takes a group that has halted or waits.

**Cause.** Only the shards can show that [a rebooted decision group](restored-group-answers-too-soon.md) has forgotten no commit, and only the decision groups can for the catalog. Each waits for all of them.

**What is fixed.** A commit that [its shards had logged](commit-told-without-a-tally.md) before the reboot is told at once, by any member of its group that the client asks. It is the same whether or not the disks are old. It needs no tally, since those shards would expose its loss. A second later, so is [one whose tally some shard has named](rebooted-group-withholds-told-commits.md).
The last moments' commits are not, since a backup can hold an entry that the group later gave up. Nor are aborts, which have no timestamp by which to tell the two kinds apart.

**Why the rest waits.** In each row, every node that is up holds the same bytes as after a mere reboot.

| what waits | the other history |
|---|---|
| Cancelling an id | The group is on old disks, and the id committed on the silent shard alone. |
| A new commit on other shards | [The same](silent-store-holds-up-rebooted-groups.md). To serve would begin a second history. |
| The catalog's timestamps | The catalog is on old disks, and the silent group has a commit that no shard has logged yet, above all that the others know. A snapshot would miss it. |

**Test.** `open::waits::a_rebooted_decision_group_gives_outcomes_while_another_store_is_down`.

**Expected to fail:** `open::waits::a_rebooted_catalog_serves_while_one_decision_group_is_down`.

`testing/defects/rebooted-majority-gives-no-outcomes.py` shows this on real processes.
