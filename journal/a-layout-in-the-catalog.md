# A layout in the catalog

## The problem

The topology was [the cluster file, and fixed](#the-first-design-a-fixed-topology-in-groups-of-three). No host or store could be added, so a cluster had to be sized for its largest sale for ever.
Moving replicas off a dead machine and splitting shards both need a topology that can change, so this comes first.

A search of the code showed how deep the assumption went. A group's number was its position in a list in which each kind was contiguous. Some twenty vectors
were sized at the start by the number of groups or nodes, and three of them are on disk. A partition's shard was computed from the number of shards.
Every directory's identity has a fingerprint of the whole file.

## Permanent numbers

| option | verdict |
|---|---|
| Maps by number | A search on every vote, and another encoding on disk. Not built. |
| Resize every vector when the topology changes | A follower can apply a commit for a shard that its node has yet to hear of, so this would panic. Not built. |
| A vector in which every number has a value, and which grows when it is written | Chosen: `ByGroup` and `ByNode`. The bounds check that used to panic now gives the default. The encoding is a vector's. |

The replicated vectors begin at the size of the *first* layout. Sized by the node's present one, they would differ between replicas, and so would the digests.
The fingerprint covers only the first layout, so old directories stay valid. 120 runs of the simulator (30 seeds, four stories) had the same message fingerprints
before and after this step. Its speed was not measured by itself.

## Getting a layout to every node

The catalog logs whole layouts, as JSON in a tagged tail of its entries and checkpoints. They change seldom, and later mechanisms can add fields.

The design had pongs carry the version. But only leaders ping, so idle followers and spares would never hear of one, and those are the nodes that must.
Having every node poll would add messages to clusters that never change. So coordinators take turns: each node is told the version four times a second, and at once
after a change, and only if there has ever been one. With that, pongs need not carry it.

The cluster file overrides the layout's addresses for the nodes that it lists, because the release's documents move a node by editing the file.

## Where a stale layout would have cost more than time

Each has a scripted test and a planted bug.

- **"There is no such store" is a final answer.** A coordinator that missed a change would give it to the repeat of a commit that had succeeded. Now it first takes a timestamp,
  which comes with the latest version. Asking the catalog's leader would have been less code, but its queue of 256 also renews the tokens, and a flood of typos could have stopped that.
  The price is that this one rejection needs the catalog.
- **A roll call asks the shards of its own layout.** Coordinators restored from before a store would not ask it, and would cancel its commits. The other shards' answers now name their
  version. That failed if every old shard had missed the change too, so [the spares are asked as well](runs/reading-the-commit-path.md). It still fails if none of those that answer knows better.
- **A restored catalog** waits for the layout of each decision group that confirms it, logs that again, and only then plans. New groups also skip every number that has a fence.
- **Bootstrapping.** The first version had a replica take its empty disk for new if its own layout said *forming*. Three wiped replicas with an old layout would then have formed an empty shard. (We guessed that two would do. The planted bug showed that a survivor's marks expose those.)
  Now the catalog's leader gives the order, and only until the shard has logged a fence. That fence also opens the store, so no operator's process has to survive.
- **A node without a shard was trusted as a coordinator.** A spare, or any node that the receiver's layout lacks, would have been too.

Nodes take layouts only from coordinators. So if all of those have lost one, an operator must copy it from a store node.

## Keys for a new host

The authority's key is never written down, so nothing can sign for a new host.

| option | verdict |
|---|---|
| Keep the key | It could then be stolen, and existing clusters do not have it. |
| `rekey` for each host | Every node restarts, and every client needs the new authority. |
| An authority for each host, named in the layout | Chosen. Its key is thrown away too. Only the root token can add one, and it lapses with that token, so `rekey` still ends all old trust. |

## Nodes that the coordinators have forgotten

Coordinators from before a `host add` can neither ask that host's nodes nor check their certificates, and so aborted their store's commits. Now an added node that
is told no version for 0.6 s calls on the coordinators, and its hello names its layout. A decision group that hears of a shard it lacks stops, however long it has served.
After a reboot it listens for 0.25 s from its start before it serves, and for 1.5 s before it answers for ids that are dated earlier. Added nodes dial an absent coordinator every 40 ms. A whole second was tried first, and broke the bound of 0.4 s on coming back from a power cut.

| how a secure coordinator believes the caller | verdict |
|---|---|
| Believe anyone | Whoever reaches the port could stop sales. |
| A proof made from the root token | Nodes have only its hash, which is public. |
| `host add` signs the authority with a coordinator's key | The operator need not have kept those keys. |
| Coordinators sign each layout | It would also stop an added node that lies. But the core has no keys, and a shard that lies can already halt a group. Not built. |
| A ticket: the HMAC of the node's identity under the coordinator's private key | Chosen. Each coordinator gives one whenever they connect, and the node keeps it in the file `tickets`. `rekey` ends them all. |

## A spare takes its shard without a restart

The design had it restart. But a node that has given up its capabilities cannot execute itself again without losing its hypervisor's id, so it would need a supervisor.
A spare has no disk jobs, so the server simply opens a second `Node` in its place.

## The release's Rust client

It parses the served cluster file strictly, so `zone` had broken it. Nodes now serve the file without zones and spares, and the layout in a second field.

## Evidence

**The `reshape` story.** One of its first 1,890 runs failed: seed 2107. Every coordinator had rebooted and lost the layout that opened a store, and the catalog needed a vouch.
The decision groups waited for that layout, though they already knew the store's shards. Answers now also name their last open shard, and a leader that knows it asks it instead of waiting.
After that, 2,430 runs passed, on a build from before the commit path was paced by a tick. A longer run was stopped unfinished, and counts for nothing.

The wait remains if every coordinator has lost the store altogether, and only a catalog that needs a vouch has it. That is the safe choice.
The story has no excuse for it, so a fresh seed may fail in that way.

**Planted bugs.** All seven were caught, each switched on alone in one scratch build. One got through at first, as told above.

**Real processes.** A secure cluster that f7c2f21 made was started on this build. It got three hosts and a store of two shards while f7c2f21's own `bench`, with its Rust client,
offered 1,000 checkouts a second. `host add` took under 0.1 s and `store add` under 0.5 s. Nobody gave up, no old group had an election, and the audit passed.
That was a debug build on three busy cores, so it says nothing about the peak.

## Not built

[Healing](healing.md) has since changed the last two.

- The replica's arrays by member are still plain arrays, and there is no `ByMember`.
- A Rust client takes a later layout only when it connects or is `refreshed`. That is enough while the coordinators never change.
- A running node follows only layouts that add store nodes and shards. For any other it restarts, which no test with real processes reaches.

## The first design: a fixed topology, in groups of three

This was part of the starting design. It is argued here, and was not measured against the alternatives.

**Problem.** Every node and client must agree on which shard has a partition and which group decides an id. If two ever
disagree, a seat can be sold twice.

**Options.**

- *A map in the catalog, with moves and splits.* Every message would carry the map's version, and a move would have to take
  a shard's feeds, claims and old versions along.
- *A file that all have, whose fingerprint is in every greeting and on every disk.* Chosen. A node with another file is
  refused. Addresses are not in the fingerprint, so a machine is replaced by starting its node elsewhere on an empty disk,
  with no change of Raft's membership.

**Why always three.** "Both others" and "any one other" are then the only quorums, which keeps
[rejoining](telling-new-disks-from-lost-ones.md) short enough to check by eye. Five would survive two failures, and write
two thirds more to [disks that are already the limit](disk-bandwidth.md).

**The price.** There is no resharding, so a cluster must be laid out for the size that it will reach. And
[one lost disk beside one reboot](one-lost-and-one-rebooted.md) waits for an operator, where five replicas would go on.
