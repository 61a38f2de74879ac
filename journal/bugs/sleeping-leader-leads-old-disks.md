# A leader that had slept led old disks without a roll call

**Found by** attacking [the fix for restored majorities](restored-group-calls-a-sale-aborted.md) in the simulator.

**How it showed.** A decision leader was paused. Its followers sold a seat, and then rebooted on disks from its term. It woke, went on leading, and called the sale aborted, though the seats' shard was up and knew better.

**Cause.** Only a new leader holds a roll call, and the old disks knew of no later term.

**Fix.** A leader steps down if a member has rebooted, and too few others have said within 250 ms that the group is in use.

Keeping the term and holding a second roll call would not do: a cancellation that it proposed on waking would still be answered. To `stand_back` kept the others from rejoining for 250 ms, and a script of refounding failed.

**Cost.** One election when a majority reboots within a leader's lease.

**Test.** `old_majorities::a_leader_that_slept_while_its_followers_went_back_denies_no_sale`.
