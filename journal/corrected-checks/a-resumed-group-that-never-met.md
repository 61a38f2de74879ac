# A resumed group's members never met

`tallies::a_group_that_is_resumed_from_snapshots_denies_no_sale` could not fail. The simulator drops messages between a resumed machine and any that has heard its later life, and it remembered that of machines which had gone back too.
So the three exchanged nothing, had no leader, and denied no sale because they answered nobody.

**The change.** `Cluster::thaw_together` forgets those receipts. The story is otherwise the same, and also demands a halt. Random faults resume machines as before.

**What it then showed.** The sale is denied, for two reasons. [One](../bugs/objection-is-outrun.md) is fixed, and a second telling of the story, with one more lost outcome, holds it.
[The other](../bugs/unnoticed-old-majority.md#what-remains) is open, so the first telling is now an expected failure.

**Review,** by a model that did not write it. It is stricter. `thaw_together` forgets only receipts between the resumed machines, which a real snapshot forgets too, and has no other caller.
The demand for a halt keeps the story from passing in silence again. The expected failure names the denial, so it cannot pass for another reason. The old pass had been empty, so the mark gives up nothing.
