# A further failure, while a shard was healed from its last replica, needed an operator

**Fixed.** It came with [healing from the last replica](../healing-from-the-last-replica.md), and was in no release. No test lost a sale.

**How it showed.** A shard had lost two nodes, and a spare was copying the table of the third. Then the power failed, and that third came back on an old or empty disk. Nothing was sold, though every machine was up.
On real processes that happened in 9 of 14 runs. In the simulator, 17 of 40 random runs with further failures needed an operator.

**Cause.** The newcomer inherits its predecessor's files. That machine had rebooted, so no witness spoke for them, and they counted as an old disk. The newcomer then answered neither its peers nor a roll call.
The scripts of the cure had only crashed the two nodes, which keeps their witnesses.

**Fix.** After two losses at once, the former holder's files need no witness. They count as a rebooted disk, which is what they would have been had nobody been moved. A witness that speaks against them still counts.
They still count as lost to an operator and to a roll call [until every peer has answered](lone-newcomer-passes-for-rebooted.md). No message or file has changed.

| option | verdict |
|---|---|
| Believe any former holder's files | The model elects two leaders, with that disk and one other old. After an ordinary move the group has its majority, and nobody expects the disk that has left to matter. |
| Believe them only after two losses, where that disk stays one of the shard's three | Chosen. Two old disks of those three are beyond the guarantees, as they are without the move. [The model](../../testing/models/old-disks.txt) holds in all 40.8 million states. |
| Move nobody, as c05bddb9 does | Two losses would wait for an operator again. |

**Evidence.** Of 60 random runs in the simulator, 3 needed an operator. Each had three coordinators that had all restarted, one empty disk and two rebooted ones. That [waits without any move too](rebooted-replica-waits.md).
[On real processes](../runs/a-last-look-claims-sql-and-traces.md), all seven runs with six coordinators then served. With three, the shard itself waited in four of five.

**What remains,** by reading. A newcomer that has accepted the founder's invitation can no longer inherit, and counts as lost until it has the founder's entry. A power cut in that moment which also takes the survivor's disk leaves one replica to answer the roll calls, and needs a vouch.

**Fixed earlier:** it used to take no further failure. An inherited log that was shorter than the first copy kept the newcomer from reporting, and no founder bids while a peer that it hears has sent no report.
Such a log now counts, as its former holder's would have, and no founder waits for that newcomer's report. The test is `survivors::either_of_the_two_or_both_may_return_rebooted_during_the_copy`.

**Tests.** `survivors::the_survivors_disk_may_be_lost_in_a_power_cut_of_everything`, `compound_failures::a_shard_that_is_healed_from_its_last_replica_survives_further_failures` and `moves::nor_are_those_of_a_holder_that_has_rebooted_since_an_ordinary_move`.
The planted mistakes are `rebooted-predecessor-counts-as-old` and `any-bequest-is-believed`.
