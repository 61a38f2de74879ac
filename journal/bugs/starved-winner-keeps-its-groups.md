# A starved node that had just been elected kept its groups

**How it showed.** A node that was short of CPU and had just been elected led, slowly, for 5 s more. It was seen once on real processes, with no trace of the cause.

**Cause.** The simulator shows one way to it, and we cannot tell whether it was that one. A replica that lately gave way, and was well as a follower, ignored its own
waits if it had to lead again within 30 s. That rule keeps a group from going round when leading is what makes a node slow. But it also applied when the group had come back
only because the successor had crashed or been drained.

**Fix.** The replica stays only if its successor was outdone too, which that one says in its reports. Otherwise it hands over like any other leader.

**Tests.** `starved::a_starved_leader_hands_over_though_it_was_elected_a_moment_ago` in the simulator, and the policy's
`a_replica_that_was_slow_only_while_it_led_stays_only_if_its_successor_was_outdone_too`. The tests against going round are unchanged.

**Cost.** Where leading does make every node slow, a crash or a drain can bring one more change of leader.

**What remains.** If a replica and its successor were both outdone within 30 s, and it is then starved a second time for some other reason, it stays until its rest ends.
By its own measures that looks the same as a group whose every leader is slow. That was [fixed later](sick-leader-stays.md), if it has led well in between.

An independent check found a second way, in the simulator. A starved leader lost its followers and then won the next election itself. To have had no successor counted as if that one had been
outdone, and it kept its shard for 29 s. Now only a leader that it has followed since its rest began counts: `starved::a_starved_leader_hands_over_though_it_has_succeeded_itself`.
