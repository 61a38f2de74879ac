# A catalog that waits for a group that waits for an operator

| change | why | as strict? |
|---|---|---|
| The simulator counts the catalog as stuck if its leader awaits only decision groups that need an operator | [It now has to wait for those](../bugs/restored-catalog-outwaits-a-group.md), as a shard's new leader always did. The simulator demanded a commit of it before vouching for them, and a fresh seed failed. | It excuses commits and reads for that wait, which is the fix's recorded cost. Outcomes are demanded as before. The catalog gets no `vouch` of its own, and has five seconds from the group's. `losses::a_rebooted_catalog_goes_on_once_the_group_that_it_waits_for_is_vouched_for` fails without the change. |

An independent check found this weaker by exactly the recorded cost of the fix, and agreed that the old demand cannot hold with it.
