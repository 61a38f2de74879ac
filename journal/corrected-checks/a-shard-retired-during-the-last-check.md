# The last check waited for a shard that had been retired

`recovery::converges` lists the groups, heals everything, and waits for each group's replicas to be equal. In `succession::an_heirs_second_leader_waits_for_a_group_that_the_first_may_have_voted_for`, the healing let a merge end.
Its parents were retired 176 ms later, as they should be, and the check waited a minute for their replicas: "node 6 is down". Before a change of timing they had been retired earlier, and were never listed.

**The change.** A group that has been retired by then is passed over.

**Is it as strict?** Such a group has no replicas to compare, and one that was retired before the list was made was never checked. Its heirs are compared, and all the data is read. A model that wrote none of it read both, and found the old one wrong and the new one as strict.
