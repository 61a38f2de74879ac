# A smaller failure is never worse

## The problem

A power cut of everything that killed one machine [healed itself](bugs/twelve-wait-for-a-dead-machine.md). The same cut left that machine's shards waiting for an operator if it spared one host or one zone,
or if the coordinators [restarted once more](bugs/restart-forgets-a-power-cut.md). `testing/defects/ordinary-failures.py` shows all three: nothing sold in 8 s. With the rule below, twelve hosts sell after 1.6 to 1.7 s in each.

Those shards need a founder, and a decision group spoke for one only if every member had rebooted, which each knew only in memory.

## Who speaks for a founder

| option | verdict |
|---|---|
| Keep "all have rebooted" on disk, for the boot | It cures the second restart and nothing else, and adds a field to every frame. Not built. |
| "Most have rebooted" in place of "all" | A restart of most processes is a smaller failure again, and would still wait. Not built. |
| A group of six or more speaks once it serves again, whatever it has been through | Chosen. It removes state, and sends nothing new. |

While a minority of a group's disks is bad, its feeds are whole once it has a leader. So the old condition protected no promise. It only caught one case beyond them:
half or more of the coordinators and one of a shard's replicas go back to copies, the last replica that knows better is off, and one coordinator that had been cut off has run on.
That coordinator has seen just what it would of a power cut that spared it, so the two cannot both be had. The shard now serves, and stops with two histories when its last replica returns. [One test changed](corrected-checks/a-coordinator-that-has-run-on.md).

We first missed a cost. A coordinator that has just restarted has known no leader, so it now gives the weaker word while the others give the stronger, and the founder took the first answer.
It would have begun an age for no reason, after which a replica that returns with a longer log stops the shard. So the founder waits until a majority has no better word, or 250 ms.

Groups of three and five keep the old rule, with one addition: a sound replica may found if both others report that they have lost data, and no mark is beyond its log.
The rule exists for the sake of an absent replica that knows better, and there is none. That ends [`overruled-voter-strands-its-shard`](bugs/overruled-voter-strands-its-shard.md).

`testing/models/partial_cuts.py` tries every fate of every machine, for 3 to 12 coordinators, with a minority of their disks bad and every last write lost. No sale is lost, and nothing waits that heals when all have rebooted.
It takes the rules for rejoining and for eras as given, which have their own models.

## A dead machine's spares

After a reboot the roll call waited a second for silent spares, in case they hold a shard that its layout lacks.

| option | verdict |
|---|---|
| Count that second from the process's start | It saves nothing on quick disks, nor if the leader is on a host that was spared. Not built. |
| Do not wait if all the silent spares are on one host | Chosen. No host has two replicas of a shard, and a known shard also answers by two of three. Old ids are still held for 1.5 s. |

In the simulator, six coordinators with syncs of 80 ms sell after 4.0 s without a dead spare. With one, the old rule took 5.1 s.

We had guessed that this was all. But the logs of real processes showed a coordinator of twelve spending a second before it read any log: it synced the data directory once for each of its twelve replicas. It now does so once.

| twelve hosts, one dead, syncs of 80 ms | seconds from the processes' start to a sale, in three alternating runs |
|---|---|
| Before | 6.5, 7.0, 6.6 |
| Without the wait for spares | 6.7, 5.8, 6.1 |
| And with one sync of the directory | 5.1, 5.7, 4.9 |

That is `ordinary-failures.py --only "80 ms"`, with 51 processes under `strace` on four cores, which a load of over 100 shared. So **two of the three still missed the five seconds**, and a quiet machine has yet to be tried.
In one more run of 5.2 s, the start took 1.0 s, rejoining 1.3 s, elections 0.95 s, the roll call and the founder 1.2 s, and the takeover 0.7 s. Not tried: logging the founder's fence with the roll call's, which could save two syncs.

## Splits and merges

An heir has no feed until the handover, so [nothing can speak for its founder](bugs/power-cut-stalls-a-split.md).

| option | verdict |
|---|---|
| Refound the heir | It would keep the copy. But a founder on an old disk could overrule the log whose report the catalog is just committing, so it needs a fence in the catalog too. Not built. |
| Cancel the change | The operator must ask again. |
| Cancel it and begin again with new heirs, in one layout | Chosen. It is an abort before the decision, which `testing/models/succession.py` now has. It copies again, and needs three spares for each heir that answer. |

The heir first gets `--replace-after-s` for its machine to return, like any group.

After the handover the parent must show that it has no loss on record, by a sound majority, which it cannot get back: it is never refounded. To believe two rebooted replicas would forget a loss that only the dead one and an old disk had heard of.
So the layout that hands over notes whether a sound majority then had none, from cluster version 18. The census is up to 2.5 s old. A loss that is accepted in that time, within one term, is still found if any replica that answers has it.
