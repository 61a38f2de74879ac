# Tallies on real processes

A model that wrote none of it tried to make a sound group halt after `affc38f8` and `f191c48f`. The nodes were a debug build, on four cores of a busy machine.
Eight or sixteen clients sent 100 to 250 sales and refusals a second, and resent each until it had an outcome. Each run ended by comparing the seats, the balances and 600 lookups with what they had been told.

| hosts | what was done under that load | result |
|---|---|---|
| 3, 5, 6 | Leaders killed, stopped and paused. Power cuts. A refounded shard. A split, a merge and `store add`, each with a failover. A restore, and failovers and a power cut after it. | No halt, and a clean audit |
| 3, 6 | From c05bddb9 host by host, one host back and forth, with a failover after each. Failovers during and after `upgrade finish`, and then the same reshaping. | The same |
| 3 | 45 random kills of coordinators and hosts, the first of them during `upgrade finish`, a split, a merge and `store add` | The same, with 17,734 outcomes |
| 3 | After a split, the coordinators go back to disks from before an abort | It halts. After one vouch, failovers, power cuts and a merge halt nothing. |

A power cut killed every process and emptied the runtime directory, so no unsynced write was lost. Sales resumed within 2.2 s.

**Found.** [Lookups that c05bddb9 answers](../bugs/rebooted-group-withholds-told-commits.md), [a doubled wait](../bugs/hand-back-doubles-a-wait.md), and in the simulator [a denied sale](../bugs/objection-is-outrun.md).
Three [open cases](../bugs/unnoticed-old-majority.md#what-remains) now have expected failures.

**A cost that stays.** While one shard is dead, restarting the leader of an odd group pauses outcomes twice for 1.1 s. With c05bddb9 no pause reached 0.3 s.

**Read, and found sound.** Each expression that `90d2db24` replaced has the same value at every size from 1 to 12. Feeds of format 11 are unsorted, so a search may miss a commit in one, but no tally counts those.
`dad1247d` only adds a script, which catches its plant. The earlier script is unchanged.
