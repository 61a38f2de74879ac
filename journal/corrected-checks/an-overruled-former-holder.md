# An overruled replica had been replaced meanwhile

Seed 715672687212 of `upheaval` and 158628434138 of `heal` failed on `aedfa938`: a node "stopped for no good reason", as its log had "entries that are not in its group's history".

In both, two replicas had replicated a new leader's first entry. One was then taken away, and the other came back on an old or empty disk. The third refounded the shard without that entry.
The planner gave the absent one's member to a spare. The absent one returned, heard of the founder's log before it heard of the new layout, and set its files aside.
[That is intended](../../docs/recovery.md#shards-that-refound-themselves): the feeds had proved that the founder's log lacked no commit.

**Why the check was wrong.** It lets a replica do that once, if its shard was refounded while a disk was harmed, and it had noted that for both nodes. But it looked that up by the node's groups in the latest layout, where it had none.

**The change.** It also looks it up by the shard in the node's own layout. The excuse is used up, and the shard does not count as harmed by it.

**Is it as strict?** No replica gains an excuse that it did not have before it was replaced. The nodes are asked nothing. On the nodes of `aedfa938` both seeds pass with it.

**An independent check** read the change, and found the old check wrong and the new one as strict. The excuse must already have been noted for that node and shard, covers only that message, and works once. It excuses no wait.
