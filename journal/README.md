# Journal

One page for each key decision: the problem, the options with their numbers, and the wrong guesses. A page
describes the code as it was when the page was written. [The architecture](../docs/architecture.md) describes it as it is, and
[the glossary](../docs/glossary.md) explains the words.

## The ten decisions that matter most

Read in this order, they explain the system.

1. [**One job, and one number.**](job-and-target.md) Everything is tuned for a checkout in a flash sale, and judged by its p99 latency at 80,000
   purchases a second. A run without a clean audit has no number.
2. [**Votes are not written down.**](one-forced-write.md) Shards vote from memory, and the commit record carries their writes. That left one fsync of two, and
   cut the median latency to about a third. [Sealed frames](sealed-frames.md) and [tallies](tallies.md) have since [added others](../docs/architecture.md#one-checkout). The price is that a shard's new leader needs every decision group that has not been [closed](closing-a-decision-group.md).
3. [**Conflicts are found before the vote.**](early-validation.md) Stores are [asked all at once](prepare-at-once.md), except in a race. Then the contended
   store goes first, so a buyer who loses costs the others nothing. One who meets a lock [waits for its outcome](queueing.md) instead of retrying.
4. [**An abort writes nothing.**](undo.md) Pending writes are kept beside the data and dropped, so no stale value can be restored over
   someone else's commit.
5. [**Counters and balances take no exclusive lock.**](escrow.md) Additions reserve their share (escrow). With locks, one popular event's account
   failed at a hundredth of the peak.
6. [**Order comes from a counter, not from clocks.**](ordering.md) One replicated group issues timestamps in batches, which gives strict
   serializability however wrong the clocks are. The same request [holds shards' leaders to their votes](bugs/unseen-snapshot.md#what-is-fixed).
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

The code of a design that lost is often a patch beside its page.

**The protocol**

- [The job and the number](job-and-target.md)
- [One forced write](one-forced-write.md)
- [A replay must match its vote](a-replay-must-match-its-vote.md)
- [Early validation, or validating at the vote](early-validation.md)
- [Prepare all branches at once, unless the partition is contended](prepare-at-once.md)
- [Queueing, or refusing at once](queueing.md)
- [Escrow, or locking](escrow.md)
- [Undo: drop an intent, write nothing back](undo.md)
- [One order, without clocks](ordering.md)
- [Fetch the timestamp beside the votes](timestamps-beside-the-votes.md)
- [Fewer waits in a row](fewer-waits-in-a-row.md)
- [Tuning the peak, with parcels and value logs](tuning-the-peak.md)
- [Slow spells of the host, and what else the peak waits for](slow-spells-of-the-host.md)
- [Flushes that fall behind, and bytes that were not cut](flushes-that-fall-behind.md)
- [A head start for losers, and what else the coordinators were tried for](a-head-start-for-losers.md)
- [Many groups on one disk](many-groups-on-one-disk.md)
- [Reads without a confirmation](reads-without-a-confirmation.md)
- [Interactive transactions keep nothing on the servers](interactive-transactions.md)
- [Telling an interactive buyer "taken" at once](conditions-first.md)
- [Telling a repeat from a reused id](content-digest.md)
- [Outcomes that expire on time after an outage](outcomes-after-an-outage.md)
- [How many decision groups](decision-groups.md)
- [Closing a decision group](closing-a-decision-group.md)
- [A leader's farewell](a-leaders-farewell.md)

**Layouts and upgrades**

- [A layout in the catalog](a-layout-in-the-catalog.md)
- [The safest layout, and other warnings that became defaults](the-safest-layout.md)
- [Healing](healing.md)
- [Healing from the last replica](healing-from-the-last-replica.md)
- [Keeping a former holder's copy usable](bequests.md)
- [What a copy costs buyers](what-a-copy-costs.md)
- [Splitting a shard](splitting-a-shard.md)
- [More decision groups for a cluster that is selling](more-decision-groups.md)
- [Keeping what a release stored](formats.md)
- [Rolling upgrades](rolling-upgrades.md)
- [The oldest version that runs](the-oldest-version-that-runs.md)

**Backups and the change feed**

- [An archive from the decision logs](an-archive-from-the-decision-logs.md)
- [One history for each base](one-history-for-each-base.md)
- [A feed that keeps up, and what an archive costs](a-feed-that-keeps-up.md)
- [Backfilling the trail](backfilling-the-trail.md)
- [A gentle archiver](a-gentle-archiver.md)
- [Whose history a directory or an archive has](whose-history-an-archive-has.md)
- [Ids after a restore](ids-after-a-restore.md)
- [The dates of commits](dates.md)
- [Reads for the back office](reads-for-the-back-office.md)

**Replicas and their disks**

- [raft-rs, behind one wrapper](consensus-library.md)
- [One small table for everything](storage.md)
- [A table without stalls](a-table-without-stalls.md)
- [Disks that fill, and tables larger than memory](disks-that-fill.md)
- [A memory budget, and a table that grows](a-memory-budget.md)
- [Catching up without a pause](catching-up-without-a-pause.md)
- [Catching up for the price of what was missed](catching-up-from-the-log.md)
- [Never delete the last copy](the-last-copy.md)

**Disks that are old or lost**

- [Coming back on an old disk](old-disks.md)
- [Sealed frames](sealed-frames.md)
- [Tallies](tallies.md)
- [Telling new disks from lost ones](telling-new-disks-from-lost-ones.md)
- [One disk lost, and another machine rebooted](one-lost-and-one-rebooted.md)
- [Groups of five, and how one of them rejoins](groups-of-five.md)
- [A limit on old disks](a-limit-on-old-disks.md)
- [A whole group on old disks](a-whole-group-on-old-disks.md)
- [Asking the hypervisor](asking-the-hypervisor.md)
- [Refounding a shard](refounding.md)
- [A smaller failure is never worse](a-smaller-failure-is-never-worse.md)
- [One state machine for a replica's recovery](the-guard.md)

**Who leads**

- [One placement policy](one-placement-policy.md)
- [Homes for leaders](homes-for-leaders.md)
- [Quick failover](quick-failover.md)
- [A leader that is late](a-late-leader.md)
- [A leader whose host steals its cores](a-robbed-leader.md)
- [A slow machine's start](a-slow-machines-start.md)
- [A start after a power cut](a-start-after-a-power-cut.md)
- [Listening while the logs are read](listening-while-the-logs-are-read.md)
- [Links that half work](links-that-half-work.md)
- [Pings in turns](pings-in-turns.md)
- [Leaving by way of a hollow follower](leaving-by-a-hollow-follower.md)

**Too much load**

- [Admission: a window for each group, and the crowd in the clients](admission.md)
- [A shut window probes its group](probing-a-shut-window.md)
- [The coordinator names each client's window](a-window-for-each-client.md)
- [Credit for what is really outstanding](credit-for-what-is-outstanding.md)
- [Clients that keep asking](forwarding.md)
- [Clearing a crowd](clearing-a-crowd.md)
- [Serving a backlog](serving-a-backlog.md)
- [The real client against simulated nodes](the-client-in-the-simulator.md)
- [First tries first](first-tries-first.md)
- [Cancelling in bulk](cancelling-in-bulk.md)
- [One hot partition](one-hot-partition.md)
- [Why more load meant fewer sales](more-load-fewer-sales.md)
- [A backlog starved the payees](a-backlog-starves-the-payees.md)
- [A coordinator's turns](a-coordinators-turns.md)
- [Work that can be paused](resumable-work.md)
- [A counter that everyone buys from and everyone watches](hot-counters.md)
- [A leader does not wait for the disk](cold-reads.md)
- [A bounded edge](a-bounded-edge.md)

**Speed at a coordinator**

- [Where a checkout's CPU goes, and what did not shrink it](where-the-cpu-goes.md)
- [Waves](waves.md)
- [Heads apart from bodies](heads-apart-from-bodies.md)
- [Cheap heads](cheap-heads.md)
- [Where the time goes](where-the-time-goes.md)
- [One clock for a coordinator](one-clock.md)
- [Frames, and a flatter decision leader](frames.md)
- [A lighter decision leader](a-lighter-leader.md), and [what is left of it](what-a-leader-still-costs.md)
- [Fewer wake-ups](fewer-wake-ups.md)
- [Opening only the decision groups that the load needs](open-groups.md)
- [A fixed number of decision groups](a-fixed-number-of-groups.md)
- [Pacing by distance and by cores](pacing-by-distance-and-cores.md)
- [Bundles for the slowest follower](bundling.md)
- [Dozing through ticks](dozing.md)
- [What else the peak on one machine was tried for](the-peak-with-two-groups.md)
- [Fixed costs](fixed-costs.md)
- [Small savings in logs, feeds and tables](small-savings.md)

**Speed at a shard**

- [A shard's time is cache misses](cache-misses.md)
- [A shard's leader is always cold](a-cold-leader.md)
- [A shard's long waits](a-shards-long-waits.md)
- [A shard leader's maps and index, and one busy payee](a-leaders-memory.md)
- [A branch's memory at its shard](a-branchs-memory.md)
- [Balances in memory, and what else a shard's leader spends](balances-in-memory.md)
- [A busy shard's leader: claims, the hottest payee, and what stores spend](a-busy-shard-leader.md)
- [Answering a repeated scan from memory](recent-pages.md)
- [A flood of reads](a-flood-of-reads.md)

**Speed at the disk**

- [The disk's bandwidth](disk-bandwidth.md)
- [Where a checkout's bytes go, and why they were not cut](where-the-bytes-go.md)
- [Packing entries and runs](packing.md)
- [Writing a large value once](values-written-once.md)
- [Fewer bytes in the decision logs](fewer-bytes-in-the-decision-logs.md)
- [Parcels and archivers](parcels-and-archivers.md)
- [Taking turns at a shared disk](turns-at-the-disk.md)
- [A shared disk that falls behind](a-disk-that-falls-behind.md)
- [What slows a sync](what-slows-a-sync.md)
- [A slow spell of the disk, and how we made it a collapse](a-slow-spell.md)

**Speed at the sockets**

- [One thread owns the node and its sockets](one-thread-owns-the-sockets.md)
- [A thread for a coordinator's network](a-thread-for-the-network.md)
- [Eleven groups, and threads for their followers and sockets](threads-for-the-groups.md)
- [Following many groups: fewer rounds, and long ticks for a full thread](following-many-groups.md)
- [Long ticks and loans on separate machines](long-ticks-on-separate-machines.md)
- [What a write costs, and the ways to make fewer that were not worth it](what-a-write-costs.md)
- [The API moves batches, not requests](the-api-moves-batches.md)
- [What a checkout costs before it reaches a node](cost-at-the-edge.md)
- [How much is left in decoding and planning?](what-decoding-costs.md)
- [Batches over HTTP, and a Python client that uses them](batches-over-http.md)

**Users and security**

- [A sale that includes the application's PostgreSQL](the-applications-postgresql.md)
- [A console that remembers](a-console-that-remembers.md)
- [Explaining one transaction](explaining-one-transaction.md)
- [Timers that a store node cannot forge](timers.md)
- [Where registrars live](where-registrars-live.md)
- [The guide's recipes for daily jobs](recipes.md)
- [Best available seats](best-available-seats.md), and [under load, beside PostgreSQL](best-available-beside-postgres.md)
- [Why carts lapsed late](late-lapses.md)
- [A Python client that cannot mislead, and a console that costs little](clients-that-cannot-mislead.md)
- [Clients for Go, TypeScript and Java](three-more-clients.md)
- [Every input is honoured or rejected](honoured-or-rejected.md)
- [One parser, and one spelling for each document](canonical-json.md)
- [What a stranger can hold, and a rule for every route](what-a-stranger-can-hold.md)
- [How a client knows a coordinator from a store node](knowing-a-coordinator.md)
- [Tokens without a round trip](tokens-without-a-round-trip.md)
- [Cheap handshakes](cheap-handshakes.md)

**Measuring**

- [The generator keeps a record, and the audit needs nothing else](benchmark-generator.md)
- [Fencing the generator](fencing-the-generator.md)
- [A fair PostgreSQL peer](a-fair-postgres-peer.md)
- [Timing every interface](timing-every-interface.md)
- [Searching for collapses](searching-for-collapses.md)

**Testing**

- [Faults that last, in the simulator](faults-that-last.md)
- [Simulating the whole cluster](simulating-the-whole-cluster.md)
- [Why the simulator missed two wrong answers, and what it does now](limits-in-the-simulator.md)
- [Does each run that waits for an operator need one?](operators-in-the-simulator.md)
- [One build for the planted bugs](one-build-for-the-planted-bugs.md)
- [A quicker CI](a-quicker-ci.md)
- [What the clients say under faults](clients-under-faults.md)
- [Were the corrected checks as strict?](corrected-checks/README.md)

**The code and its documents**

- [A commit reads forwards](a-commit-reads-forwards.md)
- [A replica made of parts](a-replica-made-of-parts.md)
- [Documents for a stranger](documents-for-a-stranger.md)
