# Refounding a shard

## The problem

With one of six hosts dead, three of five ordinary reboots stopped 44%, 56% and 100% of checkouts until somebody ran `vouch`.
A rebooted replica cannot tell its disk from an old copy, and [no rule among the replicas alone can](bugs/rebooted-replica-waits.md).
But a shard has witnesses outside itself. A commit leaves a feed only once the shard has replicated it, so a log that reaches the start of every feed has lost nothing.
The rules are at the top of `crates/replica/src/guard/refounding.rs`. They follow Vertical Paxos and FoundationDB's recovery.

## Options

| option | verdict |
|---|---|
| Trust a rebooted disk, and let the takeover halt if its log is short | By then the short log has begun a later term, and can overwrite the only good one. Not built. |
| The catalog's planner picks a founder and orders each step | The first design. It needs state in the catalog, and a restored catalog to be allowed for. The replicas know each other's logs and lives anyway. Not built. |
| The founder fences the decision groups itself | Chosen. A fence already has a nonce, so only one founder can get an era from all the groups. The catalog takes no part until the takeover. |
| The founder appends an entry, and an election follows | The others would have to vote before they had caught up, or fetch a log without a leader. So the founder simply leads, and Raft does the fetching. |
| Eras of 2^32 terms | Every prepare request carries the term, which would grow from one byte to five. A million takes three or four, and reads better. A shard that ever used up an era would be refounded. |

A shard that has never been refounded pays one more byte in each answer to a survey, and nothing in a commit.

On real processes under load, with one replica dead, a shard served 1.7, 2.4 and 1.7 s after another was rebooted. That was a debug build on a crowded machine, and 1.5 s of each is the patience.

## What the model found

`testing/models/refounding.rs` also lets a machine run on beside its replacement, as it can when a seat is moved. Its output is beside it.

- We guessed that "only a log of the present era may stand" was needless once guests fetch before they vote. The model loses a commit without it, with no bad disk at all.
- The first version invited every peer, and founded on a majority. A replacement that accepted late could then follow the founder, while the original elected another leader in the same era. Now there are only as many guests as a majority needs, and all must accept first.
- A guest could also follow the founder of a *later* era, who knew nothing of it. An invitation now lapses with its era.
- A replica could copy a new era's log over a one-way link, so that its leader never heard of a replacement that this replica knew of. It now refuses until the leader has heard.
- A guest that votes before it has fetched loses nothing in the model. The rule stays, because an old disk must never vote.

The bounds are small: one feed, at most two eras, two sales and two elections. Marks, tables and hollow replicas are tested only in the simulator.

## What the tests found

- **Two restored groups confirmed each other.** Two existing scripts resume a whole cluster from a snapshot, but for one replica of a shard. The shard used to wait for that one. Refounded, it began another history, since the feeds were as old as the log.
  So a coordinator speaks for suspect disks only if it has known a leader of the shard since it started. The price is that a power cut of everything, with one replica missing, still needs `vouch`.
- **That rule at first wedged a healthy shard.** In one of 540 random runs a founder died after its fence, and the coordinators restarted. Nobody could stand, and nobody could found. Replicas that are not suspect now do without that evidence.
- **A laggard overruled a peer that was up.** In one of 404 later runs the furthest log was held up by that rule, and a shorter one founded beside an empty disk. Nothing was lost, but the shard was left with one table. A log that is not the furthest now needs the votes of an ordinary election.
- **Founders duelled.** Three replicas that were deposed together used three eras in 25 ms. They now wait two ticks for each other's reports, and say at once when they fence.

## The cause that its bugs share

Refounding was added to a replica that took two things for granted. Each now holds only within an era.

| taken for granted | what rested on it | now |
|---|---|---|
| A replicated entry is final, so its index names it. | [A copied table](bugs/a-copy-of-an-overruled-history.md), and [the missed log](bugs/missed-log-of-an-overruled-history.md) | Each is held against the log when it is used. |
| The same, so only a bad disk ever gives one up. | [The count of bad disks](bugs/overruled-replica-strands-its-shard.md) | An overruled replica is not counted. |
| A majority knows all that an earlier one did. | [Generations](bugs/forgotten-generation-returns.md) | Each era has its own numbers, as it has terms. |

We read the rest of what a replica keeps for the same fault. Marks are voided by an era, and acknowledgments and confirmations by a term. A large entry's pieces go by its position and checksum.
Peers' applied indexes count only from envelopes whose outlines agree. Their checkpoints' indexes can be too high after a refounding, which costs a copy of the table in place of the missed log.

The model had only a flag for the twin, and no replica in it ever gave up its files. It now has generations, overruled replicas and a feed that is restored.

## What was less safe than before

Suppose that a decision group has silently lost commits though one of its nodes kept running, and that two replicas of a shard have lost the same ones. The shard used to wait for its third replica, which would have exposed both.
At first it was refounded, and we accepted that. An independent check then [sold a seat twice that way](bugs/laggard-speaks-for-restored-groups.md), and the shard waits again.

## Not built

A hollow founder, and asking through a peer, [came later](bugs/shard-cannot-be-refounded.md), as did [refounding after a power cut](bugs/twelve-wait-for-a-dead-machine.md). [The manual](../docs/recovery.md#shards-that-refound-themselves) lists every wait that is left.
