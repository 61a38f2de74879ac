# Trying to break parcels

Somebody who wrote none of [parcels](../fewer-bytes-in-the-decision-logs.md) or of the compact heads read them at `53b7e7af`, and staged faults for half an hour. No commit was lost, and no body was wrong.

## Found

| what | how | now |
|---|---|---|
| [Roll calls kept a restarted shard from electing a leader](../bugs/roll-calls-swamp-a-restarted-shard.md) | Real processes | Fixed |
| [A log that filled up behind a live parcel was never cut](../bugs/full-log-never-releases-its-parcel.md) | Reading, then a script | Fixed |
| [A notary could overlook the last commit in its log](../bugs/notary-skips-an-entry.md) | Reading, then an assertion | Fixed |
| [Seven that stay after a power cut can wait for a parcel](../bugs/rebooted-replica-waits.md) | Its author's warning, then a script | Open |

## On real processes

The shape `medium` has eleven decision groups of twelve. It ran on four cores of a machine whose load was 100 to 300, with its files in memory, so the waits say nothing.
Buyers made 1,000 to 1,500 checkouts a second with orders of 8 to 16 KB. Faults began only once commits were naming parcels. Each row is one run, before the fixes.

| faults | result |
|---|---|
| The decision leader and a shard's leader come back empty. Later that leader dies after a shard's pause, and with two of a shard's three. | The audit passed, also after killing every node. |
| A whole shard is paused, the decision leader dies, and a backup begins. | Its restore had the same rows as the cluster at that instant. The audit passed. |
| The same with a continuous archive, and the leader comes back empty. | Likewise. |
| The decision leader dies, the feed is first read from `now`, and five coordinators come back empty. | 6,802 transactions led from the first export's orders to the last one's. The audit passed. |
| A shard's followers are paused, so that its commits are only in parcels. Then it dies with five coordinators, which come back empty. | **The shard never answered again.** That is the first bug. |
| The same, three times in one run: every node dies; five coordinators die, and two of them and the shard's leader come back empty; five stay away while the shard returns. | The shard was refounded once. Nobody gave up, and the audit passed. |
| Buyers claim seats. A shard is split while five coordinators come back empty. Then the decision leader dies with a whole shard. | **The audit failed** on one rule: 14 lone buyers did not get the best seats. The five that it listed had got the next best run, as they also do without parcels when a decision leader dies. |

With the fixes, the fault that had found the first bug came four times in one run. The shard served again each time, nobody gave up, and the audit passed.

The full log's script at first demanded that every member cut its log, and failed after a rebase. A follower that had logged a backlog before its last checkpoint kept that in memory, while the idle group gave it no reason for another.
That has nothing to do with parcels, so the script now looks at the leader, which is the one that stops proposing.

## Read, and found sound

- An attempt's place in a parcel is dropped whenever a branch is sent anew, as after a restart or a claim's pick. A commit's branches are all of its plan's, so the offsets agree.
- A head that names a parcel is proposed before the record that closes it, and before any hold.
- A log's base never passes its secured position: at a start, in a rewrite, or with a copied table. A lent follower releases nothing.
- A checkpoint leaves out only commits that a replicated record has dropped. A restored cluster begins with no parcels.
- A leader takes bodies for lost only if its own applied state still needs them, and it has applied every earlier term.
- The changes to existing tests and planted bugs in `ee32e635`, `e6bb4a63` and `f34ecc5b` leave them as strict.

## Not tried

Moves and newcomers, two at once or during an election. Logging bodies again with no free byte. Damaged pieces. `vouch --accept-loss`. Real power cuts, as opposed to kills. Mixed versions.
Machines that are resumed unnoticed: three false denials let a leader send a named parcel bare, which takes their pieces' places for good. That is still only argued to be unlikely.
