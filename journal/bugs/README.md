# Bug reports

One page for each bug found since `714682b`. Earlier ones are listed by how they were found: [by simulation](bugs-found-by-simulation.md) or
[on real processes](bugs-found-by-chaos.md). Two pages have several each: [copies that starved and disks that stayed full](giving-room-back.md), and
[healthy majorities that did not serve](majorities-that-did-not-serve.md). See also [the rule for old disks](../old-disks.md), [the clients under faults](../clients-under-faults.md), [when the simulator calls an operator](../operators-in-the-simulator.md), and
[where the documents promised less than was required](weaker-promises.md).

**Open** bugs are listed once, in [the known issues](../../README.md#known-issues). [The fixed faults against outside tools](ordinary-surroundings-again.md) share a page. The fixes are also listed [by release](../fixes-by-release.md).

**Fixed: lost commits**

- [two-majorities](two-majorities.md): A rebuilt or moved member let a group have two majorities, and a seat was sold twice
- [successor-counts-a-lost-answer](successor-counts-a-lost-answer.md): A rebuilt machine joined although too few still knew of it
- [bootstrap-forms-a-twin](bootstrap-forms-a-twin.md): `bootstrap` took silence for a new cluster
- [a-copy-of-an-overruled-history](a-copy-of-an-overruled-history.md): A replica installed a copy of an overruled history
- [missed-log-of-an-overruled-history](missed-log-of-an-overruled-history.md): A replica applied missed entries that a founder had overruled
- [overruled-replica-forgets-a-twin](overruled-replica-forgets-a-twin.md): An overruled replica forgot that a machine had been replaced
- [unnamed-directory-is-deleted](unnamed-directory-is-deleted.md): A replica deleted files that might be another's
- [two-old-disks-of-five](two-old-disks-of-five.md): Two old disks of five made a group forget commits
- [old-disks-pass-for-current](old-disks-pass-for-current.md): An old disk that came back with its witness was trusted
- [resumed-snapshot](resumed-snapshot.md): A machine that was resumed with its memory was trusted
- [replaced-machine-returns](replaced-machine-returns.md): A replaced machine came back and voted
- [restored-group-answers-too-soon](restored-group-answers-too-soon.md): A restored decision group answered before the shards had
- [damaged-last-frame-passes-for-torn](damaged-last-frame-passes-for-torn.md): Damage to the last frame passed for a torn write
- [short-logs-delete-table](short-logs-delete-table.md): Shortened logs had the last copy of a table deleted
- [short-logs-cut-a-run](short-logs-cut-a-run.md): Cutting the logs short destroyed the newest run
- [log-is-never-scrubbed](log-is-never-scrubbed.md): The scrub never read the log
- [scrub-reads-the-cache](scrub-reads-the-cache.md): The scrub read the page cache
- [swapped-runs-give-old-values](swapped-runs-give-old-values.md): Two table files that changed places gave old values
- [rekey-never-syncs-keys](rekey-never-syncs-keys.md): New keys could be lost to a power cut, while the cluster file named them
- [new-directory-is-never-synced](new-directory-is-never-synced.md): A new directory might never be synced into its parent
- [brief-snapshot-forgets-a-vote](brief-snapshot-forgets-a-vote.md): A shard's leader that went back by a moment forgot a vote
- [stale-answer-ends-roll-call](stale-answer-ends-roll-call.md): A stale answer ended a restored group's roll call
- [restored-shard-reuses-a-fence](restored-shard-reuses-a-fence.md): A restored shard took over by its forgotten self's fence
- [restored-group-reuses-an-attempt](restored-group-reuses-an-attempt.md): A restored decision group took one transaction's vote for another's
- [laggard-answers-before-its-roll-call](laggard-answers-before-its-roll-call.md): A laggard that led two old disks answered before its roll call
- [vouch-needs-no-flag](vouch-needs-no-flag.md): A vouch could lose commits without a flag
- [two-histories-share-a-term](two-histories-share-a-term.md): Two histories that began one term at one index were misjudged
- [restored-group-forgets-a-fence](restored-group-forgets-a-fence.md): A restored decision group took a deposed leader's vote
- [second-life-wins-an-election](second-life-wins-an-election.md): A resumed leader was elected again on the entries of its second life
- [vouched-cluster-hides-partial-sales](vouched-cluster-hides-partial-sales.md): After a restore and its vouches, `status` said "all sound" over partial sales
- [damaged-directory-is-adopted](damaged-directory-is-adopted.md): Another cluster's directory was taken if its identity was damaged
- [history-of-the-wrong-era](history-of-the-wrong-era.md): A refounded shard's replica gave way to a history that had been overruled

**Fixed: wrong answers**

- [claim-misses-a-refund](claim-misses-a-refund.md): A claim passed over seats that were just refunded
- [claim-loses-its-seats-in-an-upgrade](claim-loses-its-seats-in-an-upgrade.md): A resend of a claim could lack its seats
- [notary-skips-an-entry](notary-skips-an-entry.md): A notary could overlook the last commit in its log
- [equal-value-passes-for-a-version](equal-value-passes-for-a-version.md): In a replay, another buyer's equal value passed for a version
- [rejected-upgrade-rules-out-going-back](rejected-upgrade-rules-out-going-back.md): `upgrade finish` was rejected after it had ruled out going back
- [resent-cart-drops-its-changes](resent-cart-drops-its-changes.md): A cart lapsed during a replay, and sending it again dropped its changes
- [sql-after-a-rollback-commits-alone](sql-after-a-rollback-commits-alone.md): SQL after a body's rollback was committed without its sale
- [overload-blames-an-absence](overload-blames-an-absence.md): An overloaded cluster said that a part of it was away
- [wrong-question-finds-nothing](wrong-question-finds-nothing.md): A filter with a path, or a misspelt account, found nothing in silence
- [securing-changes-a-pin](securing-changes-a-pin.md): After a cluster was secured, renewing a pin gave a new snapshot
- [python-commits-a-failed-future](python-commits-a-failed-future.md): A body whose work had failed committed the rest
- [java-commits-a-failed-future](java-commits-a-failed-future.md): Java committed a body whose future had failed
- [rebuilt-mirror-keeps-old-rows](rebuilt-mirror-keeps-old-rows.md): A rebuilt mirror kept old rows
- [shop-sells-a-released-seat-twice](shop-sells-a-released-seat-twice.md): The example shop sold a released seat twice
- [slow-start-skips-the-listening](slow-start-skips-the-listening.md): A slow start used up the time for which a coordinator listens
- [unregistered-timer-never-ends](unregistered-timer-never-ends.md): A timer that was planned before an upgrade could never end
- [forked-client-swaps-answers](forked-client-swaps-answers.md): Forked processes took each other's answers
- [securing-forgets-ids](securing-forgets-ids.md): Securing a cluster forgot its ids
- [admin-calls-a-sale-cancelled](admin-calls-a-sale-cancelled.md): An administrator was told that a paid order was cancelled
- [shop-refuses-and-charges](shop-refuses-and-charges.md): The example shop refused a buyer and charged them
- [python-client-rounds-documents](python-client-rounds-documents.md): The Python client changed the numbers in documents
- [saved-id-returns-wrong-value](saved-id-returns-wrong-value.md): Under a saved id, a run with no effect returned its value
- [transact-reports-a-sale-twice](transact-reports-a-sale-twice.md): `transact` reported one sale twice
- [blamed-on-a-stale-read](blamed-on-a-stale-read.md): An operation was blamed though the reads were stale
- [conflict-before-finish](conflict-before-finish.md): `conflict`, though nothing that was read had changed
- [false-conflict](false-conflict.md): `conflict` for a page that was the same at every timestamp
- [fast-clock-at-first-start](fast-clock-at-first-start.md): A fast clock at the first start expired ids early
- [fast-clock-expires-outcomes](fast-clock-expires-outcomes.md): One wrong clock decided when ids expire
- [slow-clock-keeps-outcomes](slow-clock-keeps-outcomes.md): A slow clock at the first start kept outcomes for years
- [slow-clock-refuses-outcomes](slow-clock-refuses-outcomes.md): A slow clock refused good ids
- [fresh-read-expires](fresh-read-expires.md): A read without a snapshot was told that its snapshot had expired
- [grpc-calls-large-requests-expired](grpc-calls-large-requests-expired.md): gRPC called a large request expired
- [status-succeeds-without-a-majority](status-succeeds-without-a-majority.md): `status` exited with 0 though a group had no majority
- [bootstrap-says-formed-of-nothing](bootstrap-says-formed-of-nothing.md): `bootstrap` printed "Formed" when it had formed nothing
- [restored-catalog-outwaits-a-group](restored-catalog-outwaits-a-group.md): A restored catalog did not wait for a silent decision group
- [reasons-wider-than-promised](reasons-wider-than-promised.md): `busy` and `unavailable` were said for causes that the reference did not give
- [successor-answers-a-parked-group](successor-answers-a-parked-group.md): A shard's new leader answered a decision group that it had parked

**Fixed: security**

- [stranger-chain-freezes-node](stranger-chain-freezes-node.md): One handshake from a stranger froze a node for 13 seconds
- [revoked-token-keeps-calls](revoked-token-keeps-calls.md): A revoked token could finish calls that it had begun
- [revoked-token-makes-another](revoked-token-makes-another.md): A revoked token could make itself a new one
- [revoked-token-returns](revoked-token-returns.md): A late copy of its creation brought a revoked token back
- [revoked-token-crowds-uploads](revoked-token-crowds-uploads.md): A revoked token's streams stayed open, and crowded out other callers
- [revoked-token-commits-late](revoked-token-commits-late.md): A delayed commit outlived its revoked token
- [open-calls-hold-memory](open-calls-hold-memory.md): One caller's open calls held 2.4 GB that no budget counted
- [store-node-stalls-coordinators](store-node-stalls-coordinators.md): One store node could stall every coordinator with large messages
- [revoked-token-cancels-late](revoked-token-cancels-late.md): A delayed `resolve` or revocation outlived its revoked token
- [connections-hold-buffers](connections-hold-buffers.md): Connections' buffers were charged to no budget
- [small-frames-keep-large-buffers](small-frames-keep-large-buffers.md): Small HTTP/2 frames held memory that was not charged
- [store-node-floods-the-log](store-node-floods-the-log.md): A store node could fill every coordinator's log
- [idle-connections-keep-frame-slots](idle-connections-keep-frame-slots.md): One token's idle connections kept all the slots for frames
- [scrub-grows-a-new-node](scrub-grows-a-new-node.md): The scrub of the logs took 4 MiB for each replica
- [ordinary-surroundings](ordinary-surroundings.md): A stalled log, a forgetful firewall and IPv6 each stopped sales
- [own-authority-fails-in-silence](own-authority-fails-in-silence.md): Certificates failed without a word
- [stalled-handshakes-delay-newcomers](stalled-handshakes-delay-newcomers.md): Handshakes that were begun and left delayed every new connection
- [assumed-file-systems](assumed-file-systems.md): A node assumed too much of its file system and its container
- [idle-strangers-delay-newcomers](idle-strangers-delay-newcomers.md): Strangers that only sat there delayed every new connection
- [one-token-fills-a-gateway](one-token-fills-a-gateway.md): One token's connections left no place for another's

**Fixed: crashes, and replicas that never recovered**

- [hung-shard-fills-coordinators](hung-shard-fills-coordinators.md): A shard whose disks hung filled the coordinators' memory
- [catch-up-aborts-follower](catch-up-aborts-follower.md): A follower that caught up aborted
- [catch-up-overruns-memory](catch-up-overruns-memory.md): A follower that caught up overran its memory
- [compaction-inflates-the-table](compaction-inflates-the-table.md): A compaction made the table larger
- [garbage-fills-a-follower](garbage-fills-a-follower.md): Old rows filled a follower's disk for good
- [merge-holds-the-deleted-table](merge-holds-the-deleted-table.md): A merge held a deleted table open
- [vouch-stops-later-copies](vouch-stops-later-copies.md): An old vouch stopped every later copy
- [restarts-fill-the-sources](restarts-fill-the-sources.md): Restarts under overwrites filled the disks
- [damage-on-a-full-disk-hangs](damage-on-a-full-disk-hangs.md): Damage on a full disk hung the start
- [bad-sector-in-log-stops-node](bad-sector-in-log-stops-node.md): A bad sector in the log ended the node at every start
- [refused-start-spoils-directory](refused-start-spoils-directory.md): A start that was refused changed the directory
- [unmounted-disk-brands-the-intact](unmounted-disk-brands-the-intact.md): One start on empty directories branded the intact disks as lost
- [connections-use-up-files](connections-use-up-files.md): Clients' connections used up a node's files
- [sigterm-leaves-commits-unanswered](sigterm-leaves-commits-unanswered.md): A coordinator that was told to leave left commits unanswered
- [sighup-kills-a-node](sighup-kills-a-node.md): SIGHUP killed a node
- [closed-pipe-aborts-a-command](closed-pipe-aborts-a-command.md): A closed pipe aborted a command
- [impossible-settings-are-accepted](impossible-settings-are-accepted.md): Settings that cannot work were accepted
- [false-status-panics-status](false-status-panics-status.md): A false status from a store node crashed `status`
- [old-majority-reuses-a-term](old-majority-reuses-a-term.md): A majority of old disks that used a term again stayed down
- [newer-disks-count-as-lost](newer-disks-count-as-lost.md): Newer disks that were put back one at a time could all count as lost
- [own-writes-fill-small-disks](own-writes-fill-small-disks.md): A group's own writes filled small disks
- [no-room-to-merge](no-room-to-merge.md): A majority with no room to merge stayed full
- [tables-use-up-files](tables-use-up-files.md): A table that outgrew its share of open files stopped the node
- [no-holes-no-merge](no-holes-no-merge.md): A nearly full group stayed full on a file system that cannot punch holes
- [greedy-neighbour](greedy-neighbour.md): A program that takes every byte that is freed
- [merges-take-all-the-room](merges-take-all-the-room.md): A merge took nearly all of a cramped disk
- [last-replica-is-hollow](last-replica-is-hollow.md): A group whose last replica was still copying could not go on
- [owed-receipt-mutes-a-peer](owed-receipt-mutes-a-peer.md): A receipt that was owed left a peer mute
- [overruled-era-is-never-given-up](overruled-era-is-never-given-up.md): A replica of an overruled era refused its leader for ever
- [overruled-replica-strands-its-shard](overruled-replica-strands-its-shard.md): An overruled replica left its shard waiting for two vouches
- [forgotten-generation-returns](forgotten-generation-returns.md): A replica took its own forgotten generation for a rival's
- [founder-waits-for-a-stalled-guest](founder-waits-for-a-stalled-guest.md): A founder waited for a guest whose disk had stalled
- [client-outlives-its-coordinators](client-outlives-its-coordinators.md): A Rust client was left with only removed coordinators

**Fixed: hangs**

- [roll-calls-swamp-a-restarted-shard](roll-calls-swamp-a-restarted-shard.md): Roll calls kept a restarted shard from electing a leader
- [full-log-never-releases-its-parcel](full-log-never-releases-its-parcel.md): A log that filled up behind a live parcel was never cut
- [shard-waits-for-unrelated-group](shard-waits-for-unrelated-group.md): A shard waited for a decision group that it had nothing to do with
- [deleted-witness-goes-unnoticed](deleted-witness-goes-unnoticed.md): A witness that was deleted under its node
- [async-client-dies-of-cancels](async-client-dies-of-cancels.md): Cancelled calls killed the asyncio client
- [cold-cache-stops-checkouts](cold-cache-stops-checkouts.md): Checkouts nearly stopped on a cold cache
- [cold-commit-starves](cold-commit-starves.md): A large commit starved on a cold cache
- [cold-replay-never-ends](cold-replay-never-ends.md): A replay never ended on a cold cache
- [commits-delay-outcomes](commits-delay-outcomes.md): New commits delayed the outcomes of a backlog
- [cut-off-leader-stays-in-its-roll-call](cut-off-leader-stays-in-its-roll-call.md): A decision leader that was cut off stayed in its roll call
- [distant-client-starves-backlog](distant-client-starves-backlog.md): A distant client starved its own backlog
- [distant-followers-keep-a-sick-leader](distant-followers-keep-a-sick-leader.md): Followers that were far apart kept a sick leader
- [hand-back-in-mid-backlog](hand-back-in-mid-backlog.md): A group was handed back to its preferred leader in the middle of a backlog
- [huge-page-deposes-leader](huge-page-deposes-leader.md): A shard never finished a takeover whose commits each took seconds to arrive
- [inquiries-bury-an-overload](inquiries-bury-an-overload.md): Shards' inquiries buried an overloaded cluster
- [late-generator-buys-nothing](late-generator-buys-nothing.md): A late load generator reported a collapse of its own
- [many-streams-fill-a-gateway](many-streams-fill-a-gateway.md): Thousands of streams could fill a gateway with `resolve` calls
- [new-leader-seeks-through-many-layers](new-leader-seeks-through-many-layers.md): A slow new leader that seeks through many layers
- [no-date-after-a-restart](no-date-after-a-restart.md): Commits without an id got 504 while one clock was wrong and one coordinator away
- [nobody-relays](nobody-relays.md): Nobody relayed for a coordinator that was cut off from one leader
- [offers-jam-a-link](offers-jam-a-link.md): A repeated offer of a table jammed a slow link
- [overload-is-noticed-late](overload-is-noticed-late.md): The first seconds of an overload had long waits
- [python-client-waits-too-long](python-client-waits-too-long.md): The Python client waited for far over five seconds
- [python-resolve-loops-on-expired-id](python-resolve-loops-on-expired-id.md): Resolving an expired id never ended
- [read-outlives-client](read-outlives-client.md): A read went on after its caller had left
- [reads-take-no-detour](reads-take-no-detour.md): A coordinator that was cut off from one shard's leader could not read that shard
- [reboot-waits-for-a-copy](reboot-waits-for-a-copy.md): A rebooted replica waited for another's whole copy
- [refusals-delay-outcomes](refusals-delay-outcomes.md): Turning commits away delayed the outcomes of a backlog
- [resent-commits-jam-a-link](resent-commits-jam-a-link.md): Copies of a large commit jammed a slow link
- [resolve-flood](resolve-flood.md): A flood of `resolve` calls starved other callers
- [short-pause-jams-commits](short-pause-jams-commits.md): A short pause of every node jammed commits
- [slightly-slow-reads-keep-leader](slightly-slow-reads-keep-leader.md): A leader whose every read was a little slow kept its group
- [slow-reads-swap-leaders](slow-reads-swap-leaders.md): A decision group kept going to a follower that could not read
- [slow-twelve-split-their-votes](slow-twelve-split-their-votes.md): Twelve coordinators with very slow disks split their votes
- [stalled-reads-keep-leader](stalled-reads-keep-leader.md): A leader whose reads had stalled kept its group
- [starved-winner-keeps-its-groups](starved-winner-keeps-its-groups.md): A starved node that had just been elected kept its groups
- [takeover-asks-jam-links](takeover-asks-jam-links.md): A shard's new leader jammed a slow link with repeated questions
- [two-busy-keys-starve](two-busy-keys-starve.md): A transaction that needed two busy keys starved
- [many-busy-keys-starve](many-busy-keys-starve.md): So did one on many
- [waiter-holds-another-shards-key](waiter-holds-another-shards-key.md): A waiter held a key in another shard
- [slow-link-gets-no-timestamps](slow-link-gets-no-timestamps.md): A coordinator behind a slow link got no timestamps
- [no-date-no-new-ids](no-date-no-new-ids.md): Commits without an id got 504 while half of the coordinators were down
- [restarted-coordinator-is-never-ready](restarted-coordinator-is-never-ready.md): A restarted coordinator was never ready while one shard was down
- [rejoining-follower-stops-twelve](rejoining-follower-stops-twelve.md): One follower that kept rejoining stopped a group of twelve
- [brief-lives-stop-a-group](brief-lives-stop-a-group.md): A follower that restarted every few round trips stopped its group
- [slow-link-aborts-every-commit](../links-that-half-work.md): A slow link aborted every commit to a shard
- [merges-take-the-logs-last-room](merges-take-the-logs-last-room.md): Merges took the last room of a log that could not be cut
- [upkeep-takes-the-logs-last-room](upkeep-takes-the-logs-last-room.md): Tries at a compaction, and the scrub, took that room too
- [freed-room-is-seen-late](freed-room-is-seen-late.md): Writes were refused for room that the log had given back
- [laggard-speaks-for-restored-groups](laggard-speaks-for-restored-groups.md): A coordinator that had been cut off let a restored shard be refounded
- [restarts-are-noticed-late](restarts-are-noticed-late.md): A decision leader noticed restarts late, and a shard waited
- [idle-shard-returns-to-a-slow-disk](idle-shard-returns-to-a-slow-disk.md): An idle shard went back to a leader with a slow disk
- [first-offers-are-not-repeated](first-offers-are-not-repeated.md): A timer never fired

**Fixed since `372662da`**

- [absent-node-never-gets-the-layout](absent-node-never-gets-the-layout.md): A node that was away never got the layout
- [added-hosts-outgrow-the-handshake](added-hosts-outgrow-the-handshake.md): Added hosts outgrew the handshake
- [archive-stands-still-without-a-group](archive-stands-still-without-a-group.md): The archive stood still while one decision group was down
- [archiver-misses-a-hole-in-its-log](archiver-misses-a-hole-in-its-log.md): The archiver missed a hole in its log
- [archiver-misses-an-accepted-loss](archiver-misses-an-accepted-loss.md): The archiver missed an accepted loss
- [archiver-misses-an-emptied-place](archiver-misses-an-emptied-place.md): The archiver missed an emptied place
- [archiver-misses-the-loss-of-its-runs](archiver-misses-the-loss-of-its-runs.md): The archiver missed the loss of its runs
- [backup-from-a-stale-catalog-revives-a-token](backup-from-a-stale-catalog-revives-a-token.md): A backup from a stale catalog revived a token
- [backup-needs-hard-links](backup-needs-hard-links.md): A backup needed hard links
- [backup-waits-for-one-cut-off-coordinator](backup-waits-for-one-cut-off-coordinator.md): A backup waited for one cut-off coordinator
- [base-outlasts-an-undone-loss](base-outlasts-an-undone-loss.md): A base outlasted a loss that had been undone
- [bench-writes-to-real-data](bench-writes-to-real-data.md): `bench` wrote to real data
- [blocking-transact-skips-an-async-body](blocking-transact-skips-an-async-body.md): `transact` skipped an async body in a `lambda`
- [both-twins-exit](both-twins-exit.md): Both machines that ran one coordinator exited
- [broken-pin-is-renewed](broken-pin-is-renewed.md): A broken pin was renewed
- [carts-never-lapse-without-a-zone](carts-never-lapse-without-a-zone.md): No cart lapsed while a zone was lost
- [catalog-stays-away-while-healing](catalog-stays-away-while-healing.md): The catalog did not go home while a member was missing
- [catalogs-vouch-is-forgotten](catalogs-vouch-is-forgotten.md): A vouch for the catalog was forgotten
- [chart-runs-removed-hosts](chart-runs-removed-hosts.md): The chart ran removed hosts
- [checks-make-an-undone-line-too-long](checks-make-an-undone-line-too-long.md): Checks made an undone line too long
- [checks-wait-behind-a-stuck-writer](checks-wait-behind-a-stuck-writer.md): Checks waited behind a writer that could not move
- [client-keeps-a-wrong-clock](client-keeps-a-wrong-clock.md): Clients kept a clock that had been wrong
- [clients-late-copy-drops-a-pin](clients-late-copy-drops-a-pin.md): A client's late copy of a release dropped a new pin
- [clients-misread-an-authority-with-a-mark](clients-misread-an-authority-with-a-mark.md): Clients misread a `ca.crt` with a byte-order mark
- [clients-outlive-their-coordinators](clients-outlive-their-coordinators.md): Most clients never learnt of other coordinators
- [clients-refuse-an-authority-in-utf-16](clients-refuse-an-authority-in-utf-16.md): Clients refused a `ca.crt` in UTF-16
- [clock-step-stops-carts](clock-step-stops-carts.md): One clock's step stopped or stretched carts
- [cold-calendar-refuses-a-pin](cold-calendar-refuses-a-pin.md): A new snapshot could not be pinned while the calendar was cold
- [commit-told-without-a-tally](commit-told-without-a-tally.md): A commit was told that no shard knew of
- [container-limits-misread](container-limits-misread.md): Two limits of containers were misread
- [copied-witness-speaks-for-an-old-disk](copied-witness-speaks-for-an-old-disk.md): A witness that was copied and moved back spoke for an old disk
- [corrected-clock-still-votes](corrected-clock-still-votes.md): Clocks that were wrong in turn made a majority
- [covered-debit-waits-behind-a-stuck-one](covered-debit-waits-behind-a-stuck-one.md): A covered debit waited behind a stuck one
- [credits-wait-behind-a-stuck-debit](credits-wait-behind-a-stuck-debit.md): Credits waited behind a debit that could not move
- [crossing-reading-lapses-a-cart](crossing-reading-lapses-a-cart.md): A reading that crossed a clock's leap lapsed a cart early
- [cut-off-replica-breaks-a-pin](cut-off-replica-breaks-a-pin.md): A cut-off replica broke a pin
- [damage-over-a-seal-passes-for-torn](damage-over-a-seal-passes-for-torn.md): Damage over a frame and its seal passed for a tear
- [damaged-head-stops-every-archiver](damaged-head-stops-every-archiver.md): A damaged head stopped every archiver
- [damaged-layout-blocks-every-restore](damaged-layout-blocks-every-restore.md): One damaged layout blocked every restore
- [damaged-log-revives-a-token](damaged-log-revives-a-token.md): A damaged log revived a token
- [date-runs-a-millisecond-ahead](date-runs-a-millisecond-ahead.md): A commit was dated in a second that had not begun
- [dead-coordinators-reading-misdates-a-sale](dead-coordinators-reading-misdates-a-sale.md): A dead coordinator's reading misdated sales and carts
- [dead-shard-holds-up-other-carts](dead-shard-holds-up-other-carts.md): Timers for a dead shard held up all others
- [deposed-leader-marks-a-later-era](deposed-leader-marks-a-later-era.md): A deposed leader's marks left a refounded shard without a leader
- [drained-node-leads-again](drained-node-leads-again.md): A drained node led again
- [drained-peers-stop-a-removal](drained-peers-stop-a-removal.md): Drained peers stopped a removal
- [earlier-restart-voids-a-farewell](earlier-restart-voids-a-farewell.md): An earlier restart voided a farewell
- [election-forgets-a-missed-vouch](election-forgets-a-missed-vouch.md): An election forgot a missed vouch
- [election-hides-a-loss-from-the-audit](election-hides-a-loss-from-the-audit.md): An election hid a loss from the audit
- [emptied-group-is-ignored-in-its-old-term](emptied-group-is-ignored-in-its-old-term.md): An emptied decision group was ignored in its old term
- [emptied-newcomer-passes-for-rebooted](emptied-newcomer-passes-for-rebooted.md): A newcomer that had lost its disk passed for rebooted
- [emptied-replica-cancels-a-split](emptied-replica-cancels-a-split.md): A replica on an empty disk cancelled a split
- [entries-are-misdated](entries-are-misdated.md): Sales were dated at the beginning of an outage
- [entries-take-another-restores-cursor](entries-take-another-restores-cursor.md): A ledger's entries took another restore's cursor
- [entry-loses-its-apps-name](entry-loses-its-apps-name.md): A ledger's entry lost its application's name
- [erased-last-frame](erased-last-frame.md): A last frame was erased without a trace, and then vouched for
- [export-resumes-at-an-old-snapshot](export-resumes-at-an-old-snapshot.md): An export as of now resumed at an old snapshot
- [export-without-a-zone-stops-all-sales](export-without-a-zone-stops-all-sales.md): Failed exports stopped all sales
- [false-tally-disables-tallies](false-tally-disables-tallies.md): A vouch for a false tally ended tallies for good
- [false-two-histories](false-two-histories.md): A term that served nobody passed for a second history
- [farewell-lacks-a-forgotten-vote](farewell-lacks-a-forgotten-vote.md): A resumed leader's farewell lacked a vote
- [fast-clock-spoils-a-right-one](fast-clock-spoils-a-right-one.md): A fast clock delays the carts of a right one
- [feed-does-not-outlast-its-hosts](feed-does-not-outlast-its-hosts.md): The feed did not outlast its hosts
- [feed-hides-a-loss-before-the-upgrade](feed-hides-a-loss-before-the-upgrade.md): The feed hid a loss from before the upgrade
- [feed-hides-a-lost-log](feed-hides-a-lost-log.md): The feed hid a lost log
- [feed-never-passes-a-slow-link](feed-never-passes-a-slow-link.md): The feed never passed a slow link
- [feed-never-passes-the-first-coordinator](feed-never-passes-the-first-coordinator.md): The feed never passed a frozen first coordinator
- [feed-read-keeps-nothing](feed-read-keeps-nothing.md): A read of the feed kept nothing
- [feed-refuses-an-added-store](feed-refuses-an-added-store.md): The feed refused a store that had been added
- [feed-stays-with-the-old-cluster](feed-stays-with-the-old-cluster.md): An open feed stays with a cluster that its client has left
- [first-hosts-form-a-twin](first-hosts-form-a-twin.md): A rerun of the install script formed a second cluster
- [first-ids-take-the-fast-clock](first-ids-take-the-fast-clock.md): One fast clock dated the first ids after a restart
- [forked-client-hangs-on-dates](forked-client-hangs-on-dates.md): A forked Python client hung on its first date
- [former-shards-keep-their-threads](former-shards-keep-their-threads.md): Former shards kept their threads
- [founder-waits-for-a-hopeless-rejoining](founder-waits-for-a-hopeless-rejoining.md): A founder waited for a rejoining that could not happen
- [full-archive-cannot-be-pruned](full-archive-cannot-be-pruned.md): A full archive could not be pruned
- [full-catalog-misdates-a-restore](full-catalog-misdates-a-restore.md): Full disks misdated a restore
- [full-list-hides-a-loss-from-the-archiver](full-list-hides-a-loss-from-the-archiver.md): A full list of losses hid the next one
- [full-majority-leaves-a-gap](full-majority-leaves-a-gap.md): A checkpoint that freed nothing left a gap in the old log
- [full-majority-takes-no-deletes](full-majority-takes-no-deletes.md): A full shard refused the deletes that would free it
- [new-group-holds-up-a-refounding](new-group-holds-up-a-refounding.md): A decision group that had just been added kept a shard from being refounded
- [power-cut-while-healing-two-losses](power-cut-while-healing-two-losses.md): A power cut needed an operator while a shard was healed from its last replica
- [stale-shard-votes-for-a-new-group](stale-shard-votes-for-a-new-group.md): Old disks cancelled the sale of an added decision group
- [timer-waits-for-room-beside-a-stopped-shard](timer-waits-for-room-beside-a-stopped-shard.md): The checker blamed a timer that queued behind tries for a stopped shard
- [unfinished-refounding-stops-a-shard](unfinished-refounding-stops-a-shard.md): A hung guest, or a leader too brief to be known, stopped a shard
- [writes-pass-the-line-for-deletes](writes-pass-the-line-for-deletes.md): Writes ended beyond the line at which deletes were refused
- [copied-table-costs-the-feed](copied-table-costs-the-feed.md): One lost disk took commits out of the change feed and the archive's log
- [full-moment-deletes-the-trail](full-moment-deletes-the-trail.md): A disk that was full for a moment cost the whole trail
- [gateway-panics-on-a-later-plan](gateway-panics-on-a-later-plan.md): A gateway panicked at a cart that was planned for a later layout
- [go-alters-or-refuses-documents](go-alters-or-refuses-documents.md): The Go client altered documents, or could not write them back
- [go-still-replaces-bad-text](go-still-replaces-bad-text.md): Two more ways for Go to respell a document
- [going-back-to-the-copies-serves-nothing](going-back-to-the-copies-serves-nothing.md): Going back from the upgrade served nothing
- [group-waits-for-a-hollow-newcomer](group-waits-for-a-hollow-newcomer.md): A group waited for entries that only a hollow newcomer had
- [guides-queue-blames-a-finished-item](guides-queue-blames-a-finished-item.md): The guide's queue blamed an item that a rival had done
- [guides-queue-jams-in-silence](guides-queue-jams-in-silence.md): The guide's queues jammed in silence
- [halted-group-makes-a-gap](halted-group-makes-a-gap.md): A halted group made a gap in the archive
- [halted-group-spoils-the-archive](halted-group-spoils-the-archive.md): A halted group spoiled the archive
- [hand-back-called-off-after-its-farewell](hand-back-called-off-after-its-farewell.md): A hand-back was called off after its farewell
- [hand-back-doubles-a-wait](hand-back-doubles-a-wait.md): A hand-back doubled an odd group's wait for dead stores
- [hollow-vouch-gives-up-too-much](hollow-vouch-gives-up-too-much.md): A vouch for the last table gave up commits that another replica had
- [host-added-during-a-rekey-is-shut-out](host-added-during-a-rekey-is-shut-out.md): A host that was added during a `rekey` was shut out
- [host-remove-says-unchanged](host-remove-says-unchanged.md): A refused removal was made after all
- [idle-clocks-have-no-vote](idle-clocks-have-no-vote.md): Three clocks of seven set the date
- [idle-feed-streams-keep-their-pages](idle-feed-streams-keep-their-pages.md): Idle streams of the feed kept their pages
- [interrupted-removal-outlasts-its-cancel](interrupted-removal-outlasts-its-cancel.md): An interrupted removal outlasted its cancellation
- [invited-newcomer-passes-for-rebooted](invited-newcomer-passes-for-rebooted.md): A newcomer that a founder had invited passed for rebooted
- [java-client-refuses-host-names](java-client-refuses-host-names.md): The Java client refused some host names
- [java-client-stops-for-good](java-client-stops-for-good.md): The Java client stopped for good
- [last-member-is-not-waited-for](last-member-is-not-waited-for.md): An even group did not wait its half second for the last member
- [late-copy-removes-a-kept-host](late-copy-removes-a-kept-host.md): A late copy of an order undid the order after it
- [late-copy-revives-a-pin](late-copy-revives-a-pin.md): A client's late copy revived a pin
- [late-hold-undoes-a-release](late-hold-undoes-a-release.md): An archiver's late hold undid its release
- [late-leader-earns-a-longer-lease](late-leader-earns-a-longer-lease.md): A leader that was late in waves earned a longer lease
- [late-word-clears-a-restored-group](late-word-clears-a-restored-group.md): A paused leader's word let a restored shard be refounded
- [leaps-outrun-a-restored-group](leaps-outrun-a-restored-group.md): Leaps outran a restored group
- [lone-newcomer-passes-for-rebooted](lone-newcomer-passes-for-rebooted.md): A lone newcomer passed for rebooted
- [loss-goes-unreported](loss-goes-unreported.md): A wrong vouch for a reboot left no record
- [loss-leaves-timers-that-never-end](loss-leaves-timers-that-never-end.md): An accepted loss left timers that nothing could end
- [lost-checkpoint-costs-the-replica](lost-checkpoint-costs-the-replica.md): One lost write could cost a replica its whole table
- [mass-deletion-recipe-loses-sales](mass-deletion-recipe-loses-sales.md): The steps after a mass deletion lost sales
- [merge-hides-a-gap](merge-hides-a-gap.md): Equal places hid a gap in a feed
- [mirror-dies-of-the-databases-encoding](mirror-dies-of-the-databases-encoding.md): The mirror died of the database's encoding
- [missed-vouch-is-forgiven](missed-vouch-is-forgiven.md): A missed vouch was forgiven
- [move-and-faults-strand-a-group](move-and-faults-strand-a-group.md): A newcomer waited for an entry that nobody had
- [move-drops-the-second-copy](move-drops-the-second-copy.md): A planned move took away one of two copies
- [move-outruns-a-fresh-cut](move-outruns-a-fresh-cut.md): A move outran a fresh cut
- [new-shard-spoils-the-archive](new-shard-spoils-the-archive.md): A new shard spoiled the archive
- [next-backup-gives-up-while-it-copies](next-backup-gives-up-while-it-copies.md): The next backup gave up while it copied
- [nul-in-one-order-breaks-the-mirrors-reports](nul-in-one-order-breaks-the-mirrors-reports.md): A NUL in one order broke the mirror's reports
- [objection-is-outrun](objection-is-outrun.md): A leader that had heard of its loss told an outcome on another shard's word
- [old-id-lapses-a-cart-at-once](old-id-lapses-a-cart-at-once.md): A cart under an old id lapsed at once
- [old-root-token-outlasts-a-rolling-rekey](old-root-token-outlasts-a-rolling-rekey.md): The old root token outlasted a rolling rekey
- [one-lost-and-the-rest-rebooted](one-lost-and-the-rest-rebooted.md): A power cut that cost one disk needed an operator
- [one-slow-clock-lapses-a-cart-early](one-slow-clock-lapses-a-cart-early.md): One slow clock made a cart lapse early
- [others-releases-starve-a-renewal](others-releases-starve-a-renewal.md): Releases of other names made a renewal fail
- [outage-backdates-new-ids](outage-backdates-new-ids.md): An outage shortened the carts that were set after it
- [overtaken-pong-hides-a-cut](overtaken-pong-hides-a-cut.md): An overtaken pong hid a cut
- [page-waits-for-a-key-beyond-its-limit](page-waits-for-a-key-beyond-its-limit.md): A page waits for a key beyond its limit
- [parked-addition-starves-a-large-order](parked-addition-starves-a-large-order.md): A parked addition let small orders starve a large one
- [parked-payment-is-applied-twice](parked-payment-is-applied-twice.md): A parked payment was applied twice
- [pause-misdates-a-sale](pause-misdates-a-sale.md): A sale at the end of a pause was dated at its beginning
- [pause-within-a-turn-misdates-a-sale](pause-within-a-turn-misdates-a-sale.md): A pause within a turn misdated a sale
- [paused-feed-consumers-hang-a-coordinator](paused-feed-consumers-hang-a-coordinator.md): Paused consumers of the feed hung a coordinator
- [paused-follower-trusts-an-old-farewell](paused-follower-trusts-an-old-farewell.md): A follower that had been paused trusted an old farewell
- [paused-gateway-lapses-a-cart-early](paused-gateway-lapses-a-cart-early.md): A paused gateway lapsed a cart early
- [paused-replica-breaks-a-pin](paused-replica-breaks-a-pin.md): A paused replica broke a pin
- [pin-fails-on-an-empty-small-disk](pin-fails-on-an-empty-small-disk.md): A pin failed on an empty small disk
- [power-cut-in-a-rekey-defeats-the-vouch](power-cut-in-a-rekey-defeats-the-vouch.md): A power cut during a `rekey` defeated the vouch
- [prune-deletes-last-good-backup](prune-deletes-last-good-backup.md): Pruning deleted the last good backup
- [prune-trusts-the-archivers-clock](prune-trusts-the-archivers-clock.md): Pruning trusted the archiver's clock
- [put-back-place-pays-twice](put-back-place-pays-twice.md): A restore paid twice after an archive's place went back
- [python-client-stays-with-a-dead-coordinator](python-client-stays-with-a-dead-coordinator.md): The Python client stayed with a frozen coordinator
- [python-hides-the-cause-behind-a-timeout](python-hides-the-cause-behind-a-timeout.md): The Python client hid a failure's cause behind a timeout
- [python-misreads-a-joined-authority](python-misreads-a-joined-authority.md): Python and TypeScript misread a joined `ca.crt`
- [python-refuses-a-finished-body](python-refuses-a-finished-body.md): The asyncio client refused bodies that had no work left
- [python-refuses-a-trusted-certificate](python-refuses-a-trusted-certificate.md): The Python client refused an authority in OpenSSL's trusted form
- [python-returns-to-a-frozen-coordinator](python-returns-to-a-frozen-coordinator.md): The Python client went back to a frozen coordinator
- [python-sale-ends-in-runtime-error](python-sale-ends-in-runtime-error.md): A sale in Python ended in a `RuntimeError`
- [python-stays-with-the-old-cluster](python-stays-with-the-old-cluster.md): The Python client went on selling in a cluster that its address had left
- [python-waits-for-unreachable-coordinators](python-waits-for-unreachable-coordinators.md): The Python client left its coordinator for learnt ones that it could not reach
- [raise-takes-an-old-loss-for-new](raise-takes-an-old-loss-for-new.md): The raise to version 17 took an old loss for new
- [read-aborts-on-a-store-scan](read-aborts-on-a-store-scan.md): `read` aborted on a scan of a whole store
- [rebooted-group-withholds-told-commits](rebooted-group-withholds-told-commits.md): A rebooted group withheld commits that it had told
- [refusal-closes-its-connection](refusal-closes-its-connection.md): A refusal closed its connection without notice
- [removal-opens-a-stores-own-host](removal-opens-a-stores-own-host.md): Removing a node opened its store's own host
- [removed-node-runs-on](removed-node-runs-on.md): A node that was removed while it was down ran on
- [renewed-pins-make-a-gap](renewed-pins-make-a-gap.md): Renewed pins made a gap in the archive
- [replay-after-a-loss-sells-a-seat-twice](replay-after-a-loss-sells-a-seat-twice.md): A replay after a loss sold a seat twice
- [replay-overwrites-a-lapse](replay-overwrites-a-lapse.md): A replay undid a cart's lapse in silence
- [replay-sells-a-seat-twice-in-silence](replay-sells-a-seat-twice-in-silence.md): A replay sold a seat twice in silence
- [restart-breaks-a-pin](restart-breaks-a-pin.md): A restart broke a pin
- [restart-without-a-zone-stops-carts](restart-without-a-zone-stops-carts.md): Carts do not lapse after a long outage without a zone
- [restarting-archiver-raises-no-alert](restarting-archiver-raises-no-alert.md): An archiver that kept restarting raised no alert
- [restore-by-date-keeps-later-commits](restore-by-date-keeps-later-commits.md): A restore to a date had later commits
- [restore-drops-sales-after-a-vouch](restore-drops-sales-after-a-vouch.md): A restore dropped sales after a vouch
- [restore-forgets-an-unasked-shard](restore-forgets-an-unasked-shard.md): A restore forgot a vouch for an unasked shard
- [restore-from-s3-times-out](restore-from-s3-times-out.md): A restore from S3 timed out
- [restore-redates-the-last-entries](restore-redates-the-last-entries.md): A restore redated the last entries
- [old-base-loses-its-dates](old-base-loses-its-dates.md): A restore from an old base lost its dates after the catalog was emptied
- [restore-takes-the-emptied-catalog](restore-takes-the-emptied-catalog.md): A restore took the emptied catalog
- [restored-cancellation-is-called-expired](restored-cancellation-is-called-expired.md): A restored cancellation was called expired
- [restored-group-calls-a-sale-aborted](restored-group-calls-a-sale-aborted.md): One member that never rebooted spoke for a restored group
- [restored-group-is-ignored](restored-group-is-ignored.md): Shards ignored a decision group that was resumed in an earlier term
- [restored-logs-pass-for-torn](restored-logs-pass-for-torn.md): A restored cluster's logs passed for torn
- [retried-cart-waits-behind-a-dead-shard](retried-cart-waits-behind-a-dead-shard.md): A retried cart waited behind a dead shard's
- [retries-hide-a-stuck-follower](retries-hide-a-stuck-follower.md): Retries hid a follower that was stuck on a full disk
- [returning-replica-stops-a-sound-shard](returning-replica-stops-a-sound-shard.md): A returning replica stopped a shard that had lost nothing
- [revoked-tokens-timers-fire](revoked-tokens-timers-fire.md): A revoked token's timers still moved money
- [rust-drops-a-first-condition](rust-drops-a-first-condition.md): Rust's builders dropped a first condition
- [rust-gives-up-at-an-expired-read](rust-gives-up-at-an-expired-read.md): Rust's `transact` gave up at an expired read
- [s3-refuses-the-usual-variables](s3-refuses-the-usual-variables.md): S3 refused the usual variables
- [sale-is-dated-after-its-confirmation](sale-is-dated-after-its-confirmation.md): A sale was dated after its confirmation
- [scan-locks-keys-beyond-its-bound](scan-locks-keys-beyond-its-bound.md): A scan held keys beyond its end
- [second-filling-takes-no-deletes](second-filling-takes-no-deletes.md): A shard that filled a second time refused deletes
- [seals-slow-a-recovery](seals-slow-a-recovery.md): Seals took a recovery on slow disks past five seconds
- [second-mirror-drops-the-firsts-pin](second-mirror-drops-the-firsts-pin.md): A second mirror dropped the first one's pin
- [second-restore-takes-old-cursors](second-restore-takes-old-cursors.md): A second restore took the cursors of the first
- [second-upgrade-counts-as-a-reboot](second-upgrade-counts-as-a-reboot.md): A second upgrade counted as a reboot
- [shard-cannot-be-refounded](shard-cannot-be-refounded.md): Two replicas that had every sale between them did not refound their shard
- [short-pause-misdates-a-sale](short-pause-misdates-a-sale.md): A short pause misdated a sale
- [sick-leader-stays](sick-leader-stays.md): A slow leader stayed if it reached no follower that had a table
- [sleeping-leader-leads-old-disks](sleeping-leader-leads-old-disks.md): A leader that had slept led old disks without a roll call
- [spare-gets-any-stores-data](spare-gets-any-stores-data.md): Healing copied one team's store to another team's host
- [split-copies-a-deleted-table](split-copies-a-deleted-table.md): A split copied a deleted table
- [split-forgets-a-loss](split-forgets-a-loss.md): A split forgot a loss
- [split-hides-a-loss-from-the-archiver](split-hides-a-loss-from-the-archiver.md): A split hid a loss from the archiver
- [splits-and-merges-overflow-the-feed](splits-and-merges-overflow-the-feed.md): Splits and merges overflowed the feed's offsets
- [statement-omits-entries-from-before-the-upgrade](statement-omits-entries-from-before-the-upgrade.md): A statement left out the entries from before an upgrade
- [status-forgets-the-former-holder](status-forgets-the-former-holder.md): `status` advised a loss where starting a node would have done
- [step-ahead-makes-new-carts-late](step-ahead-makes-new-carts-late.md): A step ahead made new carts late
- [mistyped-id-stops-no-timer](mistyped-id-stops-no-timer.md): `token stop-timers` took a mistyped id
- [replay-sets-a-thiefs-timer](replay-sets-a-thiefs-timer.md): A replay set a thief's timer again
- [stolen-tokens-timers-fire](stolen-tokens-timers-fire.md): A stolen token's timers fired while its application had another token
- [store-goes-first-and-cannot-go-back](store-goes-first-and-cannot-go-back.md): A store node that was upgraded first could not go back
- [one-store-holds-up-the-catalog](one-store-holds-up-the-catalog.md): One store's word stopped every read while a decision group was down
- [store-node-poses-as-coordinator](store-node-poses-as-coordinator.md): A store node's certificate was good for a coordinator's URL
- [store-scan-is-never-stale](store-scan-is-never-stale.md): A page of a whole store was never stale
- [stray-task-commits-part-of-a-body](stray-task-commits-part-of-a-body.md): A body that left a task running committed only some of its writes
- [stream-stays-with-a-cut-off-coordinator](stream-stays-with-a-cut-off-coordinator.md): A stream stayed with a coordinator that was cut off
- [survivor-copies-from-itself](survivor-copies-from-itself.md): A shard's last replica was replaced by one that copies from itself
- [tally-goes-with-its-shard](tally-goes-with-its-shard.md): An outcome rested on a tally in a log that was due to go
- [timers-go-by-the-wrong-tokens](timers-go-by-the-wrong-tokens.md): A timer was judged by the wrong tokens
- [tls-probe-blocks-the-first-bootstrap](tls-probe-blocks-the-first-bootstrap.md): A TLS probe blocked the first `bootstrap`
- [tokens-have-unlisted-limits](tokens-have-unlisted-limits.md): Tokens had limits that no document listed
- [torn-vouch-loses-commits](torn-vouch-loses-commits.md): A word for a torn write could give up an acknowledged one
- [restart-forgets-a-power-cut](restart-forgets-a-power-cut.md): A restart made the coordinators forget a power cut
- [power-cut-stalls-a-split](power-cut-stalls-a-split.md): A power cut that killed a machine stalled a split or a merge
- [overruled-voter-strands-its-shard](overruled-voter-strands-its-shard.md): A replica that voted just before it was overruled stranded its shard
- [default-spares-heal-nothing](default-spares-heal-nothing.md): The default spares could not heal a small store
- [two-losses-are-not-healed](two-losses-are-not-healed.md): A shard that had lost two nodes waited beside idle spares
- [twelve-wait-for-a-dead-machine](twelve-wait-for-a-dead-machine.md): After a power cut, twelve machines waited for one that was dead
- [twin-forms-after-a-rekey](twin-forms-after-a-rekey.md): A twin formed after a `rekey`
- [twins-displace-each-other](twins-displace-each-other.md): Two machines that ran one node kept displacing each other
- [typescript-copies-lose-exact-numbers](typescript-copies-lose-exact-numbers.md): A copy of a document lost its exact numbers in TypeScript
- [typescript-empties-other-objects](typescript-empties-other-objects.md): TypeScript emptied other objects
- [typescript-leaks-sockets-after-a-restart](typescript-leaks-sockets-after-a-restart.md): After a coordinator's restart, a TypeScript program outlived `close`
- [typescript-outlives-close](typescript-outlives-close.md): A TypeScript process outlived `close()`
- [typescript-respells-big-numbers](typescript-respells-big-numbers.md): The TypeScript client respelled large numbers
- [typescript-spoils-a-cloned-price](typescript-spoils-a-cloned-price.md): The TypeScript client spoilt a cloned price, and emptied private fields
- [undated-answer-has-a-false-id](undated-answer-has-a-false-id.md): A coordinator without a date made up an id
- [undated-spell-refuses-pins](undated-spell-refuses-pins.md): No snapshot could be pinned while commits went undated
- [undone-line-keeps-a-dead-version](undone-line-keeps-a-dead-version.md): A good line of `undone.jsonl` kept a version that no key had
- [undone-list-hides-a-gap](undone-list-hides-a-gap.md): The undone list hid a gap
- [undone-list-repeats-payments](undone-list-repeats-payments.md): The undone list repeated payments
- [unread-health-watch-hangs-readyz](unread-health-watch-hangs-readyz.md): An unread health watch hung `/readyz`
- [upgrade-fails-open-carts](upgrade-fails-open-carts.md): The upgrade failed carts whose token had been revoked before it
- [upgrade-takes-an-old-loss-for-new](upgrade-takes-an-old-loss-for-new.md): An upgrade took an old loss for new
- [upgraded-cluster-heals-into-one-zone](upgraded-cluster-heals-into-one-zone.md): An upgraded cluster healed into one zone
- [vouch-overrides-a-later-layout](vouch-overrides-a-later-layout.md): A vouch for a reboot gave up a later layout
- [wide-groups-pack-loosely](wide-groups-pack-loosely.md): Groups of twelve wrote a fifth more log under load than they had to
- [witness-of-the-release-passes-for-an-original](witness-of-the-release-passes-for-an-original.md): A copy of the release's witness passed for an original
- [woken-coordinator-lapses-carts-early](woken-coordinator-lapses-carts-early.md): A coordinator that woke upset the stopwatch
- [woken-leader-counts-an-old-word](woken-leader-counts-an-old-word.md): A leader that had slept took an old word for a new one
- [woken-leader-lifts-a-closing](woken-leader-lifts-a-closing.md): A leader that woke alone lifted its group's closing
- [one-claim-makes-the-feed-crash-coordinators](one-claim-makes-the-feed-crash-coordinators.md): One claim made the feed stop every coordinator that served it
- [one-bad-order-fails-its-whole-batch](one-bad-order-fails-its-whole-batch.md): One bad order failed its whole batch
- [shared-order-name-loses-a-refund-and-a-seat](shared-order-name-loses-a-refund-and-a-seat.md): Two buyers' orders of one name lost a refund, and shared a seat
- [cancelled-event-with-a-slash-goes-on-selling](cancelled-event-with-a-slash-goes-on-selling.md): A cancelled event with a slash in its name went on selling
- [cancel-event-dies-on-the-guides-own-sales](cancel-event-dies-on-the-guides-own-sales.md): `cancel_event` died on the guide's own sales
- [one-refused-capture-stops-all-cards](one-refused-capture-stops-all-cards.md): One closed card stopped the settling of all others
- [guides-pay-refuses-a-paid-order](guides-pay-refuses-a-paid-order.md): The guide's `pay` refused an order that was paid
- [seat-map-shows-the-shop-as-sold-out](seat-map-shows-the-shop-as-sold-out.md): The live seat map showed the example shop as sold out
- [shop-cannot-refund-a-withdrawn-seat](shop-cannot-refund-a-withdrawn-seat.md): The example shop could not refund an order that had lost a seat
- [mirror-says-to-drop-your-own-orders](mirror-says-to-drop-your-own-orders.md): The mirror told an operator to drop the application's own table
- [pipelined-sale-sells-without-its-row](pipelined-sale-sells-without-its-row.md): A sale in a psycopg pipeline sold its seat without its row
- [failed-gather-commits-its-row-alone](failed-gather-commits-its-row-alone.md): SQL that outlived its body, or went around the guard, was committed without its sale
- [autosave-hides-an-sql-error](autosave-hides-an-sql-error.md): With pgjdbc's `autosave`, a sale committed after an SQL error that its body hid
- [sale-does-not-await-its-standby](sale-does-not-await-its-standby.md): A sale did not await its synchronous standby, and the manual's first step stopped that standby
- [triggers-message-cancels-every-sale](triggers-message-cancels-every-sale.md): A deferred trigger's message cancelled every sale
- [newer-python-commits-without-a-pool-job](newer-python-commits-without-a-pool-job.md): From Python 3.13, `transact` committed without a pool's job
- [task-factory-hides-a-failure](task-factory-hides-a-failure.md): A program's own task factory hid a failed task from `transact`
- [python-3-10-refuses-a-finished-body](python-3-10-refuses-a-finished-body.md): Under Python 3.10, `transact` refused a body that had cancelled its task
- [added-store-makes-backups-unrestorable](added-store-makes-backups-unrestorable.md): An added store made a cluster's backups impossible to restore
- [status-calls-a-fatal-restart-safe](status-calls-a-fatal-restart-safe.md): `status` called a restart safe that stopped every sale
- [distant-status-misses-added-stores](distant-status-misses-added-stores.md): On a slow link, `status` left out added stores
- [moved-host-keeps-its-old-address](moved-host-keeps-its-old-address.md): A machine that had moved was emptied under its old address
- [two-pooled-mirrors-count-money-twice](two-pooled-mirrors-count-money-twice.md): Two mirrors behind a pooler could apply a transfer twice
- [explanation-blames-a-seat-for-a-frozen-store](explanation-blames-a-seat-for-a-frozen-store.md): An explanation blamed a seat for a frozen store
- [explanation-calls-a-healthy-shard-silent](explanation-calls-a-healthy-shard-silent.md): An explanation called a healthy shard silent
- [explain-says-less-than-lookup](explain-says-less-than-lookup.md): `explain` said less than `lookup`
- [console-forgets-a-short-outage](console-forgets-a-short-outage.md): The console forgot a short outage that nobody watched
- [dashboard-hides-a-dead-group](dashboard-hides-a-dead-group.md): The dashboard hid a group that was wholly dead
- [chart-sizes-coordinators-by-their-first-groups](chart-sizes-coordinators-by-their-first-groups.md): The chart sized coordinators by their first groups
- [grow-refuses-the-budget-it-asks-for](grow-refuses-the-budget-it-asks-for.md): `groups grow` refused the budget that it asked for
- [sparse-copy-leaves-no-ballast](sparse-copy-leaves-no-ballast.md): A sparse copy of a data directory left no ballast
- [standard-trace-variables-are-misread](standard-trace-variables-are-misread.md): Standard `OTEL_` variables were misread
- [statements-second-page-has-todays-balance](statements-second-page-has-todays-balance.md): A past statement's second page showed today's balance
- [waiting-buyers-shut-the-resolver-out](waiting-buyers-shut-the-resolver-out.md): Buyers who waited for a prepared row shut the resolver out
- [resolver-ends-or-hangs](resolver-ends-or-hangs.md): The resolver ended, or hung, over things that PostgreSQL may do
- [resolver-deletes-ids-too-soon](resolver-deletes-ids-too-soon.md): With a long retention, a resolver deleted ids that a resend needed
- [resolver-forgets-the-other-coordinators](resolver-forgets-the-other-coordinators.md): Sales with SQL, and the resolver, forgot the coordinators that their client had learnt
- [wrong-clock-leaves-sql-locked](wrong-clock-leaves-sql-locked.md): A sale from a machine with a wrong clock kept its locks for hours, or for good
- [leader-speaks-for-a-shard](leader-speaks-for-a-shard.md): A decision leader dropped commits that their shard had not logged
- [two-filters-stop-the-feed](two-filters-stop-the-feed.md): Two filters stopped a coordinator's large answers
- [timer-scan-cuts-off-its-shard](timer-scan-cuts-off-its-shard.md): A scan of timers cut a shard off from its coordinators
- [timer-scan-waits-for-other-keys](timer-scan-waits-for-other-keys.md): A scan of timers waited for keys that it could not list
- [timer-scan-changes-at-one-snapshot](timer-scan-changes-at-one-snapshot.md): A page of a whole store changed at one snapshot
- [a-peers-answer-stops-a-coordinator](a-peers-answer-stops-a-coordinator.md): A peer's answer or a logged entry could stop a coordinator
- [newcomer-is-taken-for-a-resend](newcomer-is-taken-for-a-resend.md): A newcomer was taken for a resend
- [returning-coordinator-misdates-ids](returning-coordinator-misdates-ids.md): A coordinator that returned misdated the ids that it made
- [restore-trusts-its-own-clock](restore-trusts-its-own-clock.md): A restore trusted the clock of the machine that ran it
- [explanation-shows-another-prefixs-id](explanation-shows-another-prefixs-id.md): An explanation showed a token the id of another prefix's transaction
- [halted-group-passes-for-a-second-history](halted-group-passes-for-a-second-history.md): A halt passed for a second history
- [wrapped-conflict-is-not-retried](wrapped-conflict-is-not-retried.md): A conflict that the body's code had wrapped was not tried again
- [python-feed-ends-too-soon-or-never](python-feed-ends-too-soon-or-never.md): Python's feed ended while coordinators were well, and outlived its client
- [typescript-filter-matches-everything](typescript-filter-matches-everything.md): A filter that had lost its fields matched every document
- [dateless-answer-passes-for-the-date](dateless-answer-passes-for-the-date.md): One coordinator that did not know the date had a fast clock's ids dated ahead
- [two-sales-share-a-connection](two-sales-share-a-connection.md): Two sales could be under way on one connection
- [rust-gives-a-value-with-anothers-abort](rust-gives-a-value-with-anothers-abort.md): Rust's `transact_with_id` gave its value beside another call's abort
- [one-id-stops-the-typescript-feed](one-id-stops-the-typescript-feed.md): One hand-made id stopped every TypeScript reader of the feed
- [put-back-disks-give-way-to-a-halt](put-back-disks-give-way-to-a-halt.md): Newer disks that were put back gave way to a halted history
- [mirror-refuses-a-schema-of-its-own](mirror-refuses-a-schema-of-its-own.md): The mirror refused a schema of its own
- [doomed-claim-holds-its-seats](doomed-claim-holds-its-seats.md): A claim that waited for another shard kept its seats
- [hung-store-refuses-others-large-commits](hung-store-refuses-others-large-commits.md): A hung store had other stores' large commits refused
- [lone-claim-is-busy-for-good](lone-claim-is-busy-for-good.md): A claim with no rival was busy on every try
- [busy-document-stalls-a-split](busy-document-stalls-a-split.md): A busy document stalled a split
- [locks-hides-claims-and-timers](locks-hides-claims-and-timers.md): `locks` left out claims, and misnamed timers
- [urgent-flush-waits-for-a-resting-one](urgent-flush-waits-for-a-resting-one.md): An urgent flush waited for one that was resting
- [archiver-never-catches-up-on-a-slow-link](archiver-never-catches-up-on-a-slow-link.md): An archiver that was behind never caught up on a slow link
- [busy-backup-never-gives-up](busy-backup-never-gives-up.md): A backup never gave up while one decision group was down and another was busy
- [two-archivers-silence-the-alert](two-archivers-silence-the-alert.md): Two stalled archivers silenced the alert
- [copied-archive-loses-its-log](copied-archive-loses-its-log.md): A copy of an archive lost its log to the original's archiver
- [failed-bases-fill-the-place-for-good](failed-bases-fill-the-place-for-good.md): Failed tries at a base kept a place full for good
- [rekey-stalls-the-archiver](rekey-stalls-the-archiver.md): After new keys the archiver ran on, and archived nothing
- [restore-chases-a-running-archiver](restore-chases-a-running-archiver.md): A restore never began beside a running archiver
- [verify-calls-a-pruned-archive-broken](verify-calls-a-pruned-archive-broken.md): `verify` called an archive broken that was only being pruned
- [failed-exports-use-up-the-pins](failed-exports-use-up-the-pins.md): Exports that failed on a full disk used up the pins
- [home-without-members-is-called-reached](home-without-members-is-called-reached.md): `home` said that every group was led in a zone that had no replica
- [admin-token-cannot-split-a-shard](admin-token-cannot-split-a-shard.md): An administrator's token could no longer split a shard
- [moved-hosts-address-cannot-be-used-again](moved-hosts-address-cannot-be-used-again.md): A new machine could not have the address that another had left
- [restart-forgets-a-halt](restart-forgets-a-halt.md): A member that restarted counted a halt as served
- [halted-leaders-earlier-word](halted-leaders-earlier-word.md): A halted leader's earlier word cost the newer disks
- [two-copies-share-one-hold](two-copies-share-one-hold.md): Two copies of an archive shared one hold
- [full-place-keeps-its-archiver-out](full-place-keeps-its-archiver-out.md): A full place kept out the archiver that would have pruned it
- [paused-archiver-believes-a-gap](paused-archiver-believes-a-gap.md): A paused archiver took log for lost that another had archived
- [slow-commits-keep-all-groups-open](slow-commits-keep-all-groups-open.md): Slow commits kept all eleven decision groups open
- [overload-outlasts-a-pause-on-a-slow-disk](overload-outlasts-a-pause-on-a-slow-disk.md): The Rust client opened more groups for a backlog, and so kept it
- [hopeless-crowd-makes-itself-so](hopeless-crowd-makes-itself-so.md): The Rust client took a crowd for hopeless, and so made it so
- [emptied-backlog-keeps-its-group-idle](emptied-backlog-keeps-its-group-idle.md): After a stoppage, the Rust client could leave a group idle
- [full-feeds-abort-whole-checkouts](full-feeds-abort-whole-checkouts.md): Slow shards had checkouts aborted after all their work
- [slow-disks-shrink-the-windows](slow-disks-shrink-the-windows.md): Slow disks shrank the clients' windows, and left the cores idle
- [overloaded-shard-looks-prompt](overloaded-shard-looks-prompt.md): An overloaded shard looked prompt, and was sent everything
- [new-leader-is-asked-late](new-leader-is-asked-late.md): A shard asked a new decision leader up to 50 ms late
- [compaction-stops-half-way](compaction-stops-half-way.md): A compaction stopped once its first merges had freed enough
- [silent-leader-sends-ids-to-a-dead-group](silent-leader-sends-ids-to-a-dead-group.md): While one leader was silent, the Rust client drew ids for a group that was down
- [starved-leader-hands-over-to-a-busy-one](starved-leader-hands-over-to-a-busy-one.md): A starved leader can hand its group to a machine that leads one already
