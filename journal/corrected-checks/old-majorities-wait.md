# Two tests that relied on one member's word

Both changed with [the rule that a group is in use only if every majority has a member that says so](../bugs/restored-group-calls-a-sale-aborted.md). A model that wrote none of it read them, and found the old ones wrong and the new ones as strict.

| test | why it was wrong | now |
|---|---|---|
| `late-word-clears-a-restored-group.py` | To set its scene, it required a decision group on two old disks to serve while the seats were away, which is the other bug. It would reach no verdict. | If the group waits, it is vouched for. The verdict and the control are the same. |
| `vouching::a_shard_that_needed_no_flag_halts_and_can_still_have_its_disks_back` | It demanded the choice that [was a bug](../bugs/false-two-histories.md). | It demands that there is none. The vouch and the demand for the sale are the same. |

`growth::what_waits_for_a_takeover_is_bounded` counted the empty places of the simulator's own inbox as the node's memory. One burst of questions at the start doubles those, and took it 2 KB over its limit.
The inbox now gives such room back. Messages that wait still count, and the limit is the same.

The planted `laggard-speaks-for-restored-groups` follows a field's new name.
