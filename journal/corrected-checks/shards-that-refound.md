# Checks that expected a shard to wait

[Refounding](../refounding.md) lets a shard go on where it used to wait for an operator. Five checks assumed that wait.

| check | change | is it as strict? |
|---|---|---|
| `forks::two_old_disks_beside_a_current_one_need_one_word` | The decision groups' answers to a founder are held back. | Its assertions are the same, for all three kinds of group. `refounding::a_shard_is_rebuilt_from_one_survivor` has the case with those answers. |
| `faults::two_wiped_replicas_wait_until_an_operator_vouches`, on real processes | Every node is restarted, so no coordinator speaks for the survivor. | Its assertions are the same. `refounding::a_shard_with_only_one_replica_beyond_doubt_needs_no_vouch` wipes two replicas under load while the coordinators run on, and audits the result. |
| `recovery::waits_with_two_disks_lost`, in one storm of twenty | A shard's two emptied replicas may come back, if they are in a new era. Their old disks are then not put back. The answers are held back if the survivor's disk is harmed too. | For coordinators it is unchanged. For a shard, a founder that lacked a commit would halt at its takeover, which fails the run, and the history is checked as ever. |
| "A node doubts its disk, or stops, only for a reason that the simulator gave it" | A replica may do so once after an era has begun while a disk of its shard was harmed (`cluster/eras.rs`). | This is a new excuse. It ends when the replica has applied an entry under a leader of that era. With no harmed disk there is none. |
| The simulator's operator, and the 5 seconds that it excuses | A shard gets a vouch only if a replica that has lost nothing is hollow, or one awaits a decision group. | Stricter. |

Storms also gained a fault, with dice of its own, so a seed's other faults are planned as before.

**An independent check** found the table true. The old checks were not wrong, but demanded a wait that refounding ends on purpose, and each still demands it where no decision group speaks.
The new excuse needs a harmed disk and a new era, and is used up once. But no check had old disks in a shard and in most of a decision group while one coordinator ran on.
There the old wait was needed, and [a seat was sold twice](../bugs/laggard-speaks-for-restored-groups.md). That is fixed, and has a script.
