# Five seeds that failed on 372662da

Each was traced on the nodes of `372662da`. Four are mistakes of the simulator, and pass on those nodes with the changes below, with their whole histories checked. They are in `regressions.txt`. Each cause also has a scene in `excuses.rs`, which fails without its change.

| seed | what happened | the change |
|---|---|---|
| `heal` 5903437051289, `upheaval` 226765235150 | A machine was replaced, and its successor was given a member of another group. Then the original came back, with no files of that group. It rightly said that it had lost data, or caught up. The simulator had counted only the original's own replicas as harmed. | The return also harms each member that the successor gained. Like any harm, it waits until that group can spare a disk. |
| `heal` 304097862455 | A founder overruled a replica, which began to doubt its disk at 12.449 s. The check used up its one excuse. In the same instant it was killed, before it had set its files aside. At 16.3 s it was overruled again, for the same entries. | The excuse lasts until the files are set aside, or the replica follows a leader of the new era. |
| `split` 5861004238430 | A merge's parent lost its leader to damage at 25.3 s. The merge then ended, and the check went on waiting for the parent's next leader. | A shard that owns no slot any longer needs no leader. Its heirs are held to the whole demand, as before. |

The fifth, `heal` 903437050225, is the nodes' fault. At 7.98 s the planner took a decision group's member from its holder, although a second member was 53 entries behind and had to copy a table.
At 8.08 s a bit flipped in the third's table. The former holder had the only whole one, and could not give it. That is the kind of `move-drops-the-second-copy`.

**An independent check** read the three changes, and ran their scenes and seeds on later nodes. It did not replay the seeds on `372662da`. Each old check was wrong, and each new one is as strict.

- The returning machine has no files of a group that it never held, so that is a harmed disk. Its return can now be put off, but only by the limit that every other harm has.
- A replica still sets its files aside only once for each refounding. Any stop for that reason ends the excuse of each of the node's replicas that had begun to give way.
- A shard without slots has nothing to serve. It stays among the excused groups of that demand, which let any timer keep its keys for five seconds. [That has ended](excuses-that-hid-violations.md).
