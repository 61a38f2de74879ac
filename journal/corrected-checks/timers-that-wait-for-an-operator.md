# Timers that are tried again while a group waits for an operator

`carts` seeds 880201400052 and 880201400242 missed the five seconds. In each a decision group had lost one disk and rebooted its other two machines, and rightly waited for an operator.
The check assumes that nothing new is begun after the healing but its own transaction. Timers go on firing, though. At the deadline one try had held a key for 268 ms while its other shard awaited that group, and one had queued for 936 ms behind a key of that group.

| | before | now |
|---|---|---|
| No group is excused | No key may be held at the deadline. | The same. |
| A group is excused, and a timer's try has had keys since the healing | It fails. | The same. |
| A group is excused, and the try began later | It fails. | It must let go within 5 s of taking them, as the check's own new transaction must. |
| Tries that begin after the deadline | They must all pause at some poll. | They are held to the next demand, which follows the operator's word. |

So it is less strict in the last two rows, where it demanded more than [the guarantees](../../docs/guarantees.md) do. A try is known by an id that no client has sent. Its operations are not known, so it is excused whichever group waits.

**An independent check** read the change, and agrees that the old check was wrong in those two rows. The excuse needs a group that waits and an id that no client has sent, so a story without timers never has it.
Each try still has its five seconds, and the demand after the operator's word is unchanged.
