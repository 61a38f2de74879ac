# A fix for the shard that waits was undone

[That fix](../bugs/shard-waits-for-unrelated-group.md) took with it the `hush` story, its variants of the model, its planted bugs, and the scripts that demand service without a group.
`a_shard_serves_through_a_healthy_decision_group_after_losing_one_node` and its script are expected to fail as before, and `no-fence`, `fence-forgotten` and `deposed-leader-refuses` have only their original edits.

The histories that guard against wrong answers are kept in `silent_group.rs`. The two double sales are no longer expected to fail, and are otherwise unchanged.
Two others demanded that a successor first commit without the group. They now ask it to, and forbid the same wrong answer if it has. An independent check accepted that, and noted that they cannot fail while successors wait: they only guard a further attempt.

The lying store in `lying.rs` fills in the new fields of a roll call's answer with zeros.
