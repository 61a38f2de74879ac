# A group cannot trust a rebooted replica while another is away

**This is open for the catalog and decision groups, and no safe fix is possible.** It costs time, and gives no wrong answer.
The argument below does not hold for a shard, whose feeds differ between the two histories. So a shard is [refounded](../refounding.md).

**How it shows.** Of three replicas, C is away and B reboots. A and B are a majority and reach each other, but the group waits until C returns or an operator vouches for B.

**Why it must.** Take two histories. In the first, nothing else happened. In the second, B and C committed a sale while A was cut off, and B then came back on a
copy of its disk from before the sale. A and B hold the same bytes in both, and hear the same messages. Whatever they do in the first history they do in
the second, where serving would sell that seat again. Only one disk of three is bad there, which must be survived.

A node that restarts without a reboot can tell the two apart, by its witness in the machine's memory. See [one lost and one rebooted](../one-lost-and-one-rebooted.md).

**Expected to fail:** `known_issues::a_majority_gives_outcomes_though_one_of_it_has_rebooted`, in the simulator.

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
