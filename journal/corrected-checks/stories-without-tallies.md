# Stories that are told without tallies

[Tallies](../tallies.md) end some scripts before they reach the rule that they are about. Each of those now begins with `untallied::begin()`, which forms its cluster at version 16. Nothing else in them has changed.

| scripts | why |
|---|---|
| Four in `forks`, five in `losses`, two in `old_majorities`, and one each in `gone_back`, `lying` and `disks` | They need old disks to serve while no shard that answers knows better. Another store's tally now halts the group first. |
| Three in `resumed`, and four in `resumed_even` | They take an answer within milliseconds from a leader that is cut off from every store. It now comes after a second. |
| Two in `resumed_majority` | The replica that is kept brings a tally of the lost history. That can halt the decision group too, and they vouch only for the shard. One failed, which was put down to this by reading. |
| Three in `absence`, and one in `room` | They count on a shard's log having one entry for each sale and none afterwards, to hit a batch's index or a checkpoint. That too is by reading. |
| `open::slowness::a_shard_is_taken_over_across_slow_links` | It is an expected failure, and passed with tallies, which change nothing about pages. The bug is taken to be still there. |

They are as strict about those rules, none of which depends on the version. They no longer show how those rules meet the others of version 17. `tallies.rs` tells the stories of the first row's kind with tallies.

There has been no review yet.
