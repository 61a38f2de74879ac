# Who stays broken, when an ambush strikes during the choice

Before it demands the five seconds, the simulator picks nodes that stay broken, and leaves each group a majority whose disks are not in question. Its questions give nodes turns, in which an ambush can strike.
In `cold` seed 100613596806 one cut a replica's power after another of its group had been picked. That is [a wait that cannot be avoided](../bugs/rebooted-replica-waits.md), so the check had broken its own premise.
The picks are now looked at again at the end, without a question, and one that is needed is healed. Every other run is the same, and the seed is kept.
An independent check agreed that the old check was wrong. It found that a first version moved the random choices and could heal a node too many, and proposed this one.
