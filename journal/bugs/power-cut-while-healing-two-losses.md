# A further failure, while a shard is healed from its last replica, needs an operator

**What you would see.** A shard has lost two nodes, and a spare is copying the table of the third. Then the power fails, and that third comes back on an old or empty disk. Nothing is sold, though every machine is up. `status` says that each decision group's roll call needs the shard.

**What to do.** If no coordinator's disk was put back, give the vouches that `status` prints for the decision groups, and clear the losses that they record. The shard then refounds itself, unless only the moved replica had its last commits. In that case copy that node's directory before any other vouch.

**Open.** It came with [healing from the last replica](../healing-from-the-last-replica.md). c05bddb9 moves nobody there, so its two silent nodes return as members. No test has lost a sale.

**Cause.** The newcomer inherits its predecessor's files. That machine has rebooted, so no witness speaks for them, and the newcomer still counts as having lost data. It answers neither its peers nor a roll call. The scripts of the cure had only crashed the two nodes, which keeps their witnesses.

| beside a predecessor that has rebooted | what waits | seen |
|---|---|---|
| A power cut of everything takes the survivor's disk. | Every decision group, since only one replica answers the roll calls. | In 9 of 14 runs on real processes. After three of them the vouches were given, and every sale was there. |
| The same, and the third replica lacks a commit that the feeds have dropped. | The shard too, after those vouches. By reading, the newcomer still seems able to inherit, and so does not stand in for the survivor. That would need no power cut. | In the simulator |
| Three coordinators restart, and the third replica returns rebooted. | The shard. That replica needs the newcomer's answer, and so small a group speaks for no founder. | In the simulator |

**Fixed:** it used to take no further failure. An inherited log that was shorter than the first copy kept the newcomer from reporting, and no founder bids while a peer that it hears has sent no report. Of 40 random runs, 20 then needed an operator with every machine back.
Such a log now counts, as its former holder's would have, and no founder waits for that newcomer's report. Seventeen of those runs still do, each after a restart of every coordinator: 16 with groups of three, and one of the twelve with groups of six. The test is `survivors::either_of_the_two_or_both_may_return_rebooted_during_the_copy`.

**A lead.** Inherited files could count as merely rebooted once both peers have shown that the seat has had no generation. A first copy alone must not, since it lacks the end of the survivor's log. That needs the model first.

**Tests.** Expected to fail: `survivors::the_survivors_disk_may_be_lost_in_a_power_cut_of_everything`. [A patch](power-cut-while-healing-two-losses.patch) has the random script that found these.
