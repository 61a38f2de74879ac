# A majority of the coordinators is not enough

**What you would see.** In a cluster with smaller groups, such as the five that 372662da chose, losing three of twelve coordinators can stop a group. If it is the catalog, everything stops.

**What to do.** [Restore it into a new cluster](../../docs/operations.md#how-many-coordinator-replicas), in which any seven of twelve suffice.

**Fixed by default for new clusters. It is open in those with smaller groups,** and with more than twelve coordinators. It costs time, and has given no wrong answer.

**How it shows.** Losing three of twelve coordinators can stop a group of five, and losing two a group of three. If it is the catalog, everything stops.

**Cause.** Each group needs a majority of its own members, where the requirement speaks of a majority of all the coordinators.

**Fix.** The catalog and the decision groups may have up to twelve members, and so every coordinator. Seven are then a majority of each. A group of eleven with a
stand-in would do no better, and would need a change of membership.

- *Even sizes.* [The rule for old disks](../old-disks.md) asked a majority for its answers, only so as to meet every commit's quorum. In a group of twelve, six
  meet every seven. So the rule now asks for one more than the group can spare, which is the same for three and five. Seven coordinators go on if one of them has rebooted.
  With two rebooted they [must wait](rebooted-replica-waits.md) for an eighth. Five disks may be bad at once. That six will do [was a mistake](two-majorities.md): it now takes seven.
- *Layout.* Wide groups are fewer: one for every three coordinators, so four for twelve. Every coordinator logs and applies every decision however many groups there are,
  and each further group only adds a log for all to sync. Each group has a leader of its own, and as next in line a node that leads nothing.
- *Local clusters.* `medium` and `brambleway` now get the groups that `init` gives twelve coordinators on twelve hosts: four of twelve, unless told otherwise.
  Before, they had four of three, which `--shape groups=4,...` still gives.

**Tests.** The model was extended first. It explores groups of four exhaustively, for the even arithmetic, and with one answer less it breaks, for four and for six. Its random walks cover every
size up to twelve, but seldom reach the five bad disks that a mistake would need there. So a unit test checks the count for each size, and
`twelve::a_sale_outlasts_five_old_or_empty_disks` plays the worst case. The simulator's other `twelve` scripts take five away, and split six from six. Its seeds from
12,000,000,000,000 have groups of six to twelve. `any_seven_of_twelve_coordinators_go_on_selling` runs on real processes. None of these clusters could be formed before.
`seven_of_twelve_coordinators_sell_and_resolve_within_five_seconds` holds real processes to the five seconds under load, and `status_says_what_groups_of_five_survive_and_a_restore_widens_them` follows the changelog's steps.

**Cost.** A decision leader sends each entry to eleven followers, not four, and waits for the seventh sync. Every coordinator keeps every outcome: 2.4 times the disk of
groups of five. A batch of timestamps needs seven answers, not three. Messages and log frames now carry a list of marks as long as the group, in place of five.

**The default.** An independent review held that speed is no reason to break the promise. `init` now takes the largest group, up to all the coordinators, that fits on separate hosts and depends on no more zones than a smaller one.
So six and six in two zones get groups of eleven. `init` and `status` say when a majority is not enough. `any_seven_of_twelve_coordinators_suffice_or_else_the_plan_says_so` takes every five away.
A group's size is fixed, so an existing cluster is widened by a restore.

**Why it was not the default at first.** One machine could not carry the peak with it. [In nine runs](../runs/benchmarks.md#what-the-fixes-cost), with four groups or eight, the p99 was never under 148 ms, against 65 to 72 with groups of five.
In three of them, on a disturbed host, tens of thousands of buyers or more gave up, and in two [locks were held for over 13 s](inquiries-bury-an-overload.md). The logs write over twice as much. It may do better on twelve machines, which were not tried.

**Expected to fail:** `known_issues::any_majority_of_the_coordinators_gives_outcomes_with_groups_of_five`, in the simulator.

**What it broke.** `vouch --rebooted` called every group that had a leader beyond help, through the new arithmetic for an empty list. Three existing tests caught that.
And an independent check found a seed in 180 that never ended. When twelve rejoin at once, links are renewed so often that a `Hello` is stale on arrival, and each was answered with another.
Duplicates multiplied those chains. A stale message is now answered once in a tick, unless the link has changed: `twelve::rejoining_all_at_once_brings_no_flood_of_greetings`.

An independent check killed, paused, wiped or rolled back the largest minority of groups of 12, 8 and 6 on real processes, sixteen times each, under sales. With twelve, outcomes took 1.3 s at most.
None of 7,391 seats was lost or sold twice.

**Measured.** With this default, one machine [carried 66,000–72,000 of the peak's 81,000 a second](../runs/second-fixes-after-372662da.md#what-they-cost), with clean audits. [It now carries 80,500](../runs/twelve-on-one-machine.md).
