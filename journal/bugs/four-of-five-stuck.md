# Four of five wait after a power cut

**What you would see.** After a power cut, four replicas of five wait for the fifth, as does any group of odd size for its last member.

**What to do.** Start it, or run `ledgerline vouch --rebooted --yes`. Groups of six, eight, ten or twelve do without one.

Open, and it cannot be fixed safely. If all five replicas of a group reboot and one stays away, the four wait for it, or
for `ledgerline vouch --rebooted --yes`. On `714682b` they went on by themselves, which is how
[two old disks of five](two-old-disks-of-five.md) lost commits.

## Why no rule can do better

Five lose power, and A stays away. In one history nothing else happened. In another, A, B and C committed a sale, and B
and C then went back to the disks that they had just before it. The four hold the same bytes in both. If they go on in
the first they go on in the second, and the sale is lost with only a minority of bad disks. So no rule commits on three,
resumes with four, and survives two old disks. Committing on four would, but then two failures would stop a group of five.

## What is left of the wait

- It takes an odd size. Six, eight, ten and twelve [go on without one](twelve-wait-for-a-dead-machine.md).
- It takes reboots. Processes that are killed count again at once.
- Three members that have not rebooted admit the rest, whoever is away.
- The fifth need only come back for a moment.
- One command ends it for every group, and `status` prints that command.

## Tests

Expected to fail: `the_cluster_comes_back_from_a_power_cut_without_one_coordinator` and
`four_of_five_resume_after_a_power_cut_though_the_fifth_was_back_for_a_moment`. Each has a twin that vouches, and passes.
On real processes those are the scripts `four-of-five-stuck` and `four-of-five-need-a-vouch`.

**Checked.** A review agreed, for fixed quorums. In [the model](../../testing/models/old-disks.txt), "one more goes unheard" is that rule, and it breaks at every size.
