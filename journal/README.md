# Journal

One page for each key decision: the problem, the options with their numbers, and the wrong guesses. A page
describes the code as it was when the page was written. [The architecture](../docs/architecture.md) describes it as it is, and
[the glossary](../docs/glossary.md) explains the words.

## The ten decisions that matter most

Read in this order, they explain the system.

1. [**One job, and one number.**](job-and-target.md) Everything is tuned for a checkout in a flash sale, and judged by its p99 latency at 80,000
   purchases a second. A run without a clean audit has no number.
2. [**A checkout waits for one fsync, not two.**](one-forced-write.md) Shards vote from memory, and the commit record carries their writes. That
   cut the median latency to about a third. The price is that a shard's new leader needs every decision group that has not been [closed](closing-a-decision-group.md).
3. [**Conflicts are found before the vote.**](early-validation.md) Stores are [asked all at once](prepare-at-once.md), except in a race. Then the contended
   store goes first, so a buyer who loses costs the others nothing. One who meets a lock [waits for its outcome](queueing.md) instead of retrying.
4. [**An abort writes nothing.**](undo.md) Pending writes are kept beside the data and dropped, so no stale value can be restored over
   someone else's commit.
5. [**Counters and balances take no exclusive lock.**](escrow.md) Additions reserve their share (escrow). With locks, one popular event's account
   failed at a hundredth of the peak.
6. [**Order comes from a counter, not from clocks.**](ordering.md) One replicated group issues timestamps in batches, which gives strict
   serializability however wrong the clocks are. They are [fetched beside the votes](timestamps-beside-the-votes.md), so a checkout does not wait for them.
7. [**One small storage engine holds everything.**](storage.md) A log-structured merge tree of our own makes checkpoints, snapshots and restarts
   one mechanism, and runs on a simulated disk.
8. [**Where nobody can know whether a disk is current, wait.**](one-lost-and-one-rebooted.md) A wait that an operator ends with one command is
   better than a loss that nobody hears of.
9. [**Excess load waits outside, holding no locks.**](admission.md) Coordinators begin only what each shard can take. They also [name a window for each client](a-window-for-each-client.md). This is the least settled
   decision, and its page has the most failures.
10. [**The whole cluster runs in a deterministic simulator.**](simulating-the-whole-cluster.md) The protocol does no I/O, so a seed replays any mix of
    faults. It still [missed two wrong answers](limits-in-the-simulator.md), which is worth reading next.

## Bugs and past runs

[bugs/](bugs/README.md) has a report on each bug, open or fixed. [runs/](runs/README.md) has past runs of the benchmarks and fault tests, the bad ones too.

## Every page

**The protocol**

- [The job and the number](job-and-target.md), and [documents for a stranger](documents-for-a-stranger.md)
- [One forced write](one-forced-write.md)
- [Early validation](early-validation.md), [queueing](queueing.md) and [escrow](escrow.md)
- [Undo](undo.md)
- [A replay must match its vote](a-replay-must-match-its-vote.md)
- [Prepare all branches at once](prepare-at-once.md)
- [One order, without clocks](ordering.md), and [timestamps beside the votes](timestamps-beside-the-votes.md)
- [Reads without a confirmation](reads-without-a-confirmation.md)
- [Interactive transactions keep nothing on the servers](interactive-transactions.md)
- [Telling an interactive buyer "taken" at once](conditions-first.md)
- [How many decision groups](decision-groups.md)
- [A layout in the catalog](a-layout-in-the-catalog.md), which replaced [a fixed topology](a-fixed-topology.md)
- [Healing](healing.md)
- [Splitting a shard](splitting-a-shard.md)

**Replicas and disks**

- [An archive from the decision logs](an-archive-from-the-decision-logs.md), [a feed that keeps up](a-feed-that-keeps-up.md), [archives at the full peak](archives-at-the-full-peak.md), [whose history an archive has](whose-history-an-archive-has.md), and [ids after a restore](ids-after-a-restore.md)
- [raft-rs, behind one wrapper](consensus-library.md)
- [One small table for everything](storage.md)
- [A table without stalls](a-table-without-stalls.md), and [disks that fill](disks-that-fill.md)
- [Copies that starve, and disks that stay full](giving-room-back.md)
- [A memory budget](a-memory-budget.md), and [outcomes that expire on time after an outage](outcomes-after-an-outage.md)
- [Coming back on an old disk](old-disks.md)
- [Asking the hypervisor](asking-the-hypervisor.md) whether a machine was resumed
- [Never delete the last copy](the-last-copy.md)
- [Keeping what a release stored](formats.md), and [rolling upgrades](rolling-upgrades.md)
- [Telling new disks from lost ones](telling-new-disks-from-lost-ones.md)
- [Catching up without a pause](catching-up-without-a-pause.md), and [for the price of what was missed](catching-up-from-the-log.md)
- [One disk lost, and another machine rebooted](one-lost-and-one-rebooted.md)
- [Refounding a shard](refounding.md)
- [Closing a decision group](closing-a-decision-group.md), and [a leader's farewell](a-leaders-farewell.md)
- [A whole group on old disks](a-whole-group-on-old-disks.md)
- [Groups of five, and how one of them rejoins](groups-of-five.md)
- [One placement policy](one-placement-policy.md), [quick failover](quick-failover.md), [a slow machine's start](a-slow-machines-start.md), [pings in turns](pings-in-turns.md), and [links that half work](links-that-half-work.md)
- [A leader that is late](a-late-leader.md), and [healthy majorities that did not serve](majorities-that-did-not-serve.md)
- [A leader whose host steals its cores](a-robbed-leader.md)
- Before that: [a leader that is partly cut off](partly-cut-off.md), [one that is starved](a-starved-leader.md), and [who leads](who-leads.md)

**Speed**

- [Waves](waves.md), [one clock for a coordinator](one-clock.md), [frames and a flatter leader](frames.md), and [the disk's bandwidth](disk-bandwidth.md)
- [Opening only the groups that the load needs](open-groups.md), [pacing by distance and by cores](pacing-by-distance-and-cores.md), [a lighter leader](a-lighter-leader.md), and [small savings in logs, feeds and tables](small-savings.md)
- [Packing entries and runs](packing.md), [dozing through ticks](dozing.md), [taking turns at a shared disk](turns-at-the-disk.md), and [bundles for the slowest follower](bundling.md)
- [Where a checkout's CPU goes](where-the-cpu-goes.md), and [its bytes](where-the-bytes-go.md)
- Since removed: [pacing syncs, turns and writes](sync-pacing.md), and [the options compared](sync-pacing-compared.md)
- [A shard's time is cache misses](cache-misses.md)
- [Admission](admission.md), [a window for each client](a-window-for-each-client.md), [clearing a crowd](clearing-a-crowd.md), [why more load meant fewer sales](more-load-fewer-sales.md), [a backlog that starved the payees](a-backlog-starves-the-payees.md), and [a coordinator's turns](a-coordinators-turns.md)
- [A shut window probes its group](probing-a-shut-window.md), and [clients that keep asking](forwarding.md)
- Since replaced: ranking ids by date, in an [overload](overload.md) and [after an outage](after-an-outage.md)
- [A shard leader's maps and index, and one busy payee](a-leaders-memory.md)
- [A branch's memory at its shard](a-branchs-memory.md)
- [A shard's leader is always cold](a-cold-leader.md), and [keeps its balances in memory](balances-in-memory.md)
- [Answering a repeated scan from memory](recent-pages.md), [a shared disk that falls behind](a-disk-that-falls-behind.md), and [what slows a sync](what-slows-a-sync.md)
- [A leader does not wait for the disk](cold-reads.md)
- [Work that can be paused](resumable-work.md), and [a counter that everyone watches](hot-counters.md)
- [Leaving by way of a hollow follower](leaving-by-a-hollow-follower.md)
- [What a real network changed](real-networks.md)
- [One thread owns the node and its sockets](one-thread-owns-the-sockets.md), though we tried [a thread for the network](a-thread-for-the-network.md)
- [What a write costs, and why one machine stops short of 200,000 a second](what-a-write-costs.md)
- [A bounded edge](a-bounded-edge.md)
- [The API moves batches](the-api-moves-batches.md), and [what a checkout costs at the edge](cost-at-the-edge.md)
- [Batches over HTTP, and a Python client that uses them](batches-over-http.md), and [timing every interface](timing-every-interface.md)
- [How much is left in decoding and planning?](what-decoding-costs.md)
- [Fencing the generator](fencing-the-generator.md)
- [The generator and its audit](benchmark-generator.md), [a fair PostgreSQL peer](a-fair-postgres-peer.md), and [a batched one](a-batched-postgres-peer.md)

**Users and security**

- [Timers that a store node cannot forge](timers.md), [why carts lapsed late](late-lapses.md), and [the dates of commits](dates.md)
- [The safest layout, and other warnings that became defaults](the-safest-layout.md)
- [Clients that cannot mislead](clients-that-cannot-mislead.md), and [those for Go, TypeScript and Java](three-more-clients.md)
- [What a stranger can hold, and a rule for every route](what-a-stranger-can-hold.md)
- [One parser, and one spelling for each document](canonical-json.md)
- [Every input is honoured or rejected](honoured-or-rejected.md)
- [Telling a repeat from a reused id](content-digest.md)
- [How a client knows a coordinator from a store node](knowing-a-coordinator.md)
- [Tokens without a round trip](tokens-without-a-round-trip.md), and [cheap handshakes](cheap-handshakes.md)

**Testing**

- [Simulating the whole cluster](simulating-the-whole-cluster.md), and [why it missed two wrong answers](limits-in-the-simulator.md)
- [A replica made of parts](a-replica-made-of-parts.md), and how to know that it behaves the same
- [Searching for collapses](searching-for-collapses.md)
- [One build for the planted bugs](one-build-for-the-planted-bugs.md)
- [What the clients say under faults](clients-under-faults.md), and [when the simulator calls an operator](operators-in-the-simulator.md)
- [Were the corrected checks as strict?](corrected-checks/README.md)
