# Stories that are told without tallies

[Tallies](../tallies.md) end some scripts before they reach the rule that they are about. Each of those now begins with `untallied::begin()`, after which the simulator keeps every tally from the shards, and answers it itself. Nothing else in them has changed.

| scripts | why |
|---|---|
| Four in `forks`, five in `losses`, two in `old_majorities`, and one each in `gone_back`, `lying` and `disks` | They need old disks to serve while no shard that answers knows better. Another store's tally now halts the group first. |
| Three in `resumed`, and four in `resumed_even` | They take an answer within milliseconds from a leader that is cut off from every store. It now comes after a second. |
| Two in `resumed_majority` | The replica that is kept brings a tally of the lost history. That can halt the decision group too, and they vouch only for the shard. One failed, which was put down to this by reading. |
| Three in `absence`, and one in `room` | They count on a shard's log having one entry for each sale and none afterwards, to hit a batch's index or a checkpoint. That too is by reading. |
| `open::slowness::a_shard_is_taken_over_across_slow_links` | It is an expected failure, and passed with tallies, which change nothing about pages. The bug is taken to be still there. |

`on_sale::refused_buyers_cost_no_store_a_write_and_after_three_the_other_stores_no_message`, on real processes, now runs at version 16 too. **What it demands no longer holds at 17**, where some shard logs a count of the refusals.
Its twin for 17 is weaker in that: it demands that no table grows, and the same of messages. An independent review **rejected** the twin as less strict, and asks for a bound on the bytes logged. That is still to do.

`tallies.rs` tells the stories of the first row's kind with tallies.

**Review.** At first those scripts formed their clusters at version 16. An independent review, by reading, **rejected that in part.** The scenes did need retelling, and their assertions, limits and seeds are the same. But the replacements are not as strict:

- Version 16 turns off every rule of 17, and those for founders, witnesses and pledges have changed too. So 24 passing scripts, some about a seat sold twice, no longer test what a new cluster runs. They should run at 17, with only the tallies taken out.
- The four expected failures now show their bugs only at 16. The one for `slow-links` passed at 17 for no known reason, and needs a scene that fails there.
- The failures in `absence`, `room` and `resumed_majority` were not traced, so a real fault at 17 is not ruled out.

It accepted the change to the step rig, whose shards answer a tally at once. No assertion has changed there.

They now run at 17, where the 24 pass and the four fail as expected. A second independent review, by reading, accepted that.

## The failures, traced

None was a fault of the nodes. The six scripts in `absence`, `room` and `resumed_majority` now run twice, without tallies and with them. The one for `slow-links` runs only with them. That leaves 21 which never have any.

| script | what the trace showed | change |
|---|---|---|
| `absence`, the closed gap | A tally came after the script had noted the leader's last index. The replica had applied 801 entries, where it expected 800. | It must have applied all that the leader has. |
| `absence`, the two overruled batches | The script waited for a request from index 802. The last batch began with a tally, at 801. | It allows for that tally. |
| `room` | With its tally, a commit logs 24 KB of the 32 that bring a checkpoint on. So both of the script's commits could, and the copy then needed none. | It tries up to 20 commits, where it tried two. |
| `resumed_majority` | The two histories came to light only after the first vouch. The script did not repeat its choice, but vouched for the other history. | It vouches again for the chosen node if that reports two histories. |
| `slow-links` | The shard had logged the large commit by the time that the client was told, so nothing large had to cross a link. | The finish is held back, where the announcement was. It fails as expected. |

These changes have had no review yet.
