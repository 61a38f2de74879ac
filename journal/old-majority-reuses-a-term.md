# A majority of old disks that uses a term again stays down

**This is open.** Two replicas of three come back on backups while the third is away, and are vouched for. They elect a leader in a term that the true history also has. When the third returns,
and the operator has run each `vouch` that `status` offers, one replica stays "catching up". `status` says that the group is electing a leader, and names no command.
An independent check saw this on a shard and a decision group, and apparently on the catalog. Every run that used a term again stuck, and those that reached a later term recovered.

**Cause.** `Terms::replacing` and `has_forked` know a fork only by a *later* term. So the old replicas keep a false entry that they have applied, and Raft cannot replace it.

**Way out.** Stop the two old nodes, move their group's files away, start them, and vouch as `status` says. That was tried on a shard, and nothing was missing.

**Test.** [The script](../testing/defects/old-majority-reuses-a-term.py), which is expected to fail, and did in three runs of three.

**Tried.** No fix has been. *Argued, not built:* discard the log when a leader names another term, earlier or later, at an index that the replica has committed.
