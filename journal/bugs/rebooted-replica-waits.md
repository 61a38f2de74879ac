# A group cannot trust a rebooted replica while another is away

**What you would see.** If one coordinator of three, or two of five, reboot while another of their group is away, the group waits, though a majority is up. Twelve wait if two are away and fewer than seven have kept running, and six if two are away and another reboots. A shard waits so if most of a decision group restarted as it lost its leader, or since, unless that group has six members or more, and [in rarer cases](../../docs/recovery.md#shards-that-refound-themselves).

**What to do.** Bring the other back, or [vouch](../../docs/recovery.md#after-a-power-cut). If few disks can ever be old, [say so in advance](../a-limit-on-old-disks.md), and a majority does not wait.

**This is open for the catalog and decision groups, and no safe fix is possible.** It costs time, and gives no wrong answer.
The argument below does not hold for a shard, whose feeds differ between the two histories. So a shard is [refounded](../refounding.md).

**How it shows.** Of three replicas, C is away and B reboots. A and B are a majority and reach each other, but the group waits until C returns or an operator vouches for B.

**Why it must.** Take two histories. In the first, nothing else happened. In the second, B and C committed a sale while A was cut off, and B then came back on a
copy of its disk from before the sale. A and B hold the same bytes in both, and hear the same messages. Whatever they do in the first history they do in
the second, where serving would sell that seat again. Only one disk of three is bad there, which must be survived.

A node that restarts without a reboot can tell the two apart, by its witness in the machine's memory. See [one lost and one rebooted](../one-lost-and-one-rebooted.md).

**With twelve.** Two are away after a power cut. They and five of the ten may have made a sale, and those five gone back to old disks, which is a minority. So the ten wait. [Eleven do not](twelve-wait-for-a-dead-machine.md).

**With half of an even group sound.** Those meet every quorum, but the rebooted one may be a copy whose original runs on with the other half. [That sold a seat twice](two-majorities.md).

**With parcels.** Eleven that have heard each other used to go on even if four then left. Now they wait if the longest log ends in [a parcel](../fewer-bytes-in-the-decision-logs.md#costs) that at most three of the seven have, and the four leave in the moment before the new leader has asked for pieces.
One returner or a vouch ends the wait. Four denials cannot: the three, the five that are away and two bad disks may have been its ten holders. Unlike the rest of this page, that might be mended, by having the eleven deny the parcel as they answer each other.

**Shards.** A shard that needs a founder waits if most of a decision group has restarted since it had a leader, unless that group has six members or more. Both groups could be [from one backup](laggard-speaks-for-restored-groups.md).

**Considered, and not built.** A leader could wait for every member, and have the other coordinators record that one is left out before it commits without that one. The histories would then differ. But by default a group has every coordinator, so there are no others:
in the second history B and C would record it, and B would forget that too.

**Expected to fail:** `known_issues::a_majority_gives_outcomes_though_one_of_it_has_rebooted` and `pieces::they_also_do_if_only_three_of_them_have_the_last_parcel`, in the simulator.

**Checked.** `a_patient_asker_waits_exactly_while_a_commit_could_be_missed` shows for every size that a rebooted coordinator waits only if such a second history exists.

`testing/defects/rebooted-majority-gives-no-outcomes.py` shows this on real processes.
