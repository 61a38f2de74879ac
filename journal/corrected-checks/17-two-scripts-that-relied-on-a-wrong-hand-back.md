# Two scripts that relied on a wrong hand-back, and sick leaders in the chaos run

`a_shard_leader_refuses_nothing` and `a_decision_leader_that_has_just_got_its_group_back_is_given_time_to_be_answered` each waited for a group
to be handed back to a node that reached no store. That was [a defect](../bugs/majorities-that-did-not-serve.md), so they now time out. In the first the
others are now drained, and in the second the node is elected. An independent review, from the code, found them as strict, provided that
`fence-forgotten`, `deposed-leader-refuses` and `new-leader-gives-way` were still caught by them. All three are.

The chaos run now has a sick leader before one round in five. The same review found that a pure addition, and noted that an era of fixed length
now holds somewhat fewer ordinary rounds.
