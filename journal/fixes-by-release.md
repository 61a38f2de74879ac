# Changes and fixes, by release

[The changelog](../CHANGELOG.md) has the upgrade steps, and one line for each kind of fix. This is the long list, and [the bug reports](bugs/README.md) have the causes.

## 0.4

### Changed

- [A read that may have found nothing by mistake](../docs/api.md#reads-that-find-nothing) gets `warnings`, which the clients log: a `where` with a path or an operator, or the entries of an account that was never opened. A `store.scan` with another part's cursor gets 400.
- A TypeScript `transact` body that writes may no longer return a generator, or what `allSettled` gave with an error in it.
- A new client's first id waits for the cluster's date: up to about 2 s, or in Java up to the timeout. In TypeScript and asyncio that holds up the event loop.
- In `undone.jsonl`, a timer whose end is in the archive is postponed by three years, so [see to those that a replay leaves](../docs/backup.md#after-a-mass-deletion). `restore --for-replay` has the restored timers wait for their lines too.
- In a decision group of odd size, a new leader waits up to a second for every shard, so that a resumed follower cannot make it forget a commit.

### Fixed

- A split or merge keeps the evidence that exposes a decision group's old disks.
- A clock's reading that a pause or a link has held up no longer dates sales or makes timers due early. Nor does a machine whose clocks stood still for seconds shorten its first carts.
- `token revoke --stolen` and `token stop-timers` stop the timers that a stolen token has set since `upgrade finish`. With neither `--stolen` nor `--replaced`, `token revoke` asks at a terminal.
- A restore dates no commit early if the catalog was late as the archive ended, and keeps the dates of a base from before cluster version 15.
- A vouch for a store's false count of outcomes no longer ends the check for old disks, and other outcomes no longer make up for a forgotten one.
- A rebooted decision group tells no commit that no shard knows of. Until `upgrade finish`, lookups during its roll call also wait for commits that their own shards had yet to log.
- A decision leader that hears of an outcome which it has forgotten tells no other before it halts.
- One lost disk no longer takes commits out of the change feed or an archive's log, when another coordinator has just copied a table.
- A replica that has the room keeps a stray run of an earlier build, or a lone `damaged-*` log, for an operator. That includes its own damaged table, if it has such runs.
- A replica keeps its table if it is restarted or rebooted just after a merge, and then loses its last write.
- A nearly full replica that has its group's only table no longer fills its disk for good while it waits for the others.
- After `upgrade finish`, a replica that has no room for a copy beside its old table is moved to a node that has room, if there is one, and deletes nothing until then.
- A replica that was far behind when a majority was resumed from snapshots is no longer overwritten in silence, unless it had missed over 2,048 entries and went hardly beyond the snapshot.
- A runtime directory on a disk no longer speaks for an old copy of the data after a rollback in place. It now needs `/dev/shm`, or each restart counts as a reboot.
- A cart no longer lapses in the middle of a replay of `undone.jsonl`. A line is marked if it could end another buyer's timer, or if a timer could change what it read.
- A line of `undone.jsonl` is marked if another buyer's equal value could pass for its `version`, or if a timer that outlasts the archive could overtake it.
- A pin keeps its snapshot when the cluster is secured. `upgrade finish` is not rejected by a call that has ruled out going back.
- A snapshot that was read while no decision group served outlasts a catalog that is put back on old disks.
- After `upgrade finish`, a catalog on old disks, or on a machine that was replaced under a vouch, revives no revoked token or stolen token's timer, and hides no commit from reads. Each revocation makes a new version of the layout.
- A `transact` body commits nothing if a future, stage or promise in its value has failed, or in Python if a thread that it gave the transaction to still runs.
- The PostgreSQL mirror refuses tables that do not go with its cursor.
- The example shop and the guide let a cart be paid for after its seat had been released. If you copied them, have the payment check its seats.
- The clients, `ledgerline id` and `send` date no id ahead of the cluster, so one from a fast clock does not run again after a restore. A client's first id waits for the cluster's date.
- New commits take less of a decision leader's time while it has a backlog of ids in doubt.
- A shard that goes back to its preferred leader no longer stops for half a second now and then, or for seconds behind large entries.
- A shard whose disks hang no longer fills the coordinators' memory.
- A commit of many contended keys no longer starves, and a blocked transaction gives up its keys in other shards.

## 0.3 (c05bddb9)

### Fixed

Lost commits:

- A decision group on old disks halts even if it lacks only aborts, or commits that no shard had logged. Every answer now waits for one shard's log, by a second at most. So a refusal too now costs some shard a write. It takes effect with `upgrade finish`.
- A shard's leader that is resumed from a snapshot can no longer hand over, park a decision group or be split without a vote that it has forgotten.
- A shard's leader that is resumed from a snapshot under a silent hypervisor no longer sells a seat twice or misses a sale, once the upgrade is finished. Nor does a coordinator, if the groups have all of an even number. A commit or a refusal takes one more round trip, and a refusal needs the catalog. A catalog of even size adds another, to reads too.
- A decision group that is resumed in an earlier term commits again by itself.
- A commit is no longer applied twice if a closed decision group is heard from during a shard's takeover.
- A split, merge or backup copies only from a replica that is whole and current. One follower's full disk could make a split lose rows.
- A split or merge keeps the old shard's files until its replicas say that no loss stands. If that shard has lost its majority by then, start its nodes, on empty disks if need be.
- A move waits while another replica lags, and a new replica that cannot join fetches the old one's files. One lost disk during a move could lose commits.
- A copied witness no longer speaks for an old disk, and `bootstrap` refuses while unknown nodes call.
- To go on without a later layout needs `vouch --accept-loss`, and records a loss. `status` advises the best table that is left, and prints each vouch with its flags.
- After a power cut in a `rekey` without a stop, `status` sees every running node, and `vouch --rebooted` works with the two root tokens in turn.
- A shard's follower that was paused during a handover no longer sells a seat twice if its peers go back to old disks.
- A coordinator that never rebooted no longer speaks for a majority on old disks, nor a paused shard leader for its shard. So a group now waits for the others' word after most of its machines have rebooted, and not only after all have. A vouch for the catalog succeeds only once a majority has it.
- A decision group's disks from before an accepted loss no longer pass for current while a shard's leader remembers the later ones. A catalog on old disks repeats no timestamp of a term that a decision group has seen.
- After `upgrade finish`, a vouch that lets a decision group go on without hearing a shard records a possible loss, so `status` exits with 4 until you clear it.
- A start keeps `damaged-*` files that come with another replica's identity. New `run-*` files have long numbers that name their replica, so that no other deletes them.
- A disk's last write can be torn, damaged or erased without the loss of a commit, since a replica acknowledges, and removes old files, only after a second write. **That adds a sync to each commit.**

Backups, the feed and pins:

- A restore no longer drops commits that followed an accepted loss, fails after a split or an added store, or revives a revoked token. A restored cluster reports the losses that its base follows.
- `verify`, `prune` and `restore` agree on what can be restored. The instants between an accepted loss and the next base are refused. The archiver takes that base at once, and raises `LedgerlineArchiveStalled` if it cannot, however often it restarts, or if its files have gone. `archive release --id` ends the alert of an archive that is gone.
- A restore no longer mixes two histories after a shard's loss and an election, or takes a log whose files overlap. `verify` and `restore` name each gap, and the archive's end.
- A group with 64 uncleared losses records its next one, which could be hidden from `status`, the archiver and the feed. The archiver takes a new base when a shard's newer disks are put back after a vouch. A restored cluster also reports a vouch that ended a roll call.
- A restored cluster's decision logs, and those on a disk that was short of room, are no longer called torn after a reboot.
- While a decision group is down, the archiver goes on copying the others' logs, and `undone.jsonl` lists their commits. A group that halts and gets its newer disks back leaves no gap.
- Pruning goes by the cluster's dates, checks the log of the base that stays, and works on a full disk. `--keep` counts back from the archive's last date.
- `undone.jsonl` repeats no commit, and `restore` says if it has a gap. An interactive transaction's line checks what it read, or is marked `unchecked`, as all are after a gap or a loss.
- A line of `undone.jsonl` that could overwrite a timer's work is marked `races_a_timer`. One with a condition on an undone `version` can be sent again, or is marked `unchecked`.
- An archive keeps a copy of each layout that this build writes, so a restore can do `--without` a damaged one.
- A cursor from before a decision group's loss, or from another restore, gets 410. A read of the feed succeeds only once its hold is logged.
- Backups go on past a coordinator that is cut off, a damaged `head` or last log file, a long log and a slow link to S3. They need no hard links, and take `http://` endpoints and `AWS_CA_BUNDLE`.
- The feed, and the log for a stalled archiver, outlast disks that are up to 90% full or briefly fuller, damage to one copy after another, and hosts that are replaced before `upgrade finish`.
- [The steps after a mass deletion](../docs/backup.md#after-a-mass-deletion) no longer leave a paid seat free, or drop a payment whose cart lapses during the replay.
- `export --to` without `--snapshot` resumes only an export of the present, from the last 15 minutes. `read` prints a `store.scan`.
- A ledger's entries refuse another restore's cursor, and keep their application's name after revocations side by side. The feed no longer denies a store that has just been added.
- A late copy of a client's `unpin` spares the next pin of the present. Mirrors into two databases no longer share a pin, and a mirror's first copy waits for a store that is away.
- Pins outlast late restarts and cuts, and work on small disks. A scan at a pin passes later keys about six times as fast.
- The renewal of a pin that a filling disk has broken gets 410.

Dates, timers and orders:

- A commit's `time` is no later than its answer and under 3 s before its call, or it is null.
- No cart lapses early for an old id, for a pause of its coordinator, or for a minority of wrong clocks. Idle coordinators' clocks count. Timers for a dead shard delay others by about 2 s at most.
- No timer or pin ends early when most clocks step, nor is a good id refused, while any coordinator runs on. Commits have no date while one clock disputes the step. Time for which all coordinators were suspended no longer counts for timers.
- A clock that was known to be wrong delays no cart after a restart. Carts lapse though only half of the coordinators return from a long outage.
- After an accepted loss, a timer that its registrar takes for ended fails, and [can be removed](../docs/recovery.md#after-a-loss). A paused replica no longer breaks a pin.
- A late copy of a client's `pin` or `unpin` undoes no later call, and a late hold does not undo `archive release`.
- Timers, dates, pins and exports work with exactly half of the coordinators, and `init` says if a zone has more.
- No copy of an order that was delayed between coordinators undoes a later one. A removal, split, merge or release of a pin also yields to a contrary order that overtook it at a coordinator that was cut off. It gets 504 if it waits over 2 s for the catalog to have a leader. A refusal is final, and a backlog of orders stops no sale.
- `store.scan` sets `stale`, and so waits for undecided writes within its page.
- A commit that sets a timer waits 2 s after a step of its coordinator's clock that no majority outvotes.
- A coordinator that knows no date gives a commit without an id 503, and no id.

Crashes, hangs and security:

- Elections, and the return from a power cut, wait for fewer syncs on slow disks.
- A starved leader hands over even if it reaches only a follower that is copying, or was starved a little earlier too.
- While a decision group is down, sales that only check a key no longer wait behind a writer that cannot have it.
- With six, eight, ten or twelve coordinator replicas, and after `upgrade finish`, a cluster comes back by itself from a power cut that kills one machine or its disk. **So it also serves, where it used to wait, if all the other machines were put back on old copies of their disks.** It stops when that machine returns.
- A shard is refounded though its furthest replica is still copying, or reaches no coordinator. One that loses a node before it has formed is healed.
- Earlier commits can be looked up while a rebooted decision group waits for a shard.
- A group of three or five coordinators comes back by itself from a power cut that empties a minority of its disks. After `upgrade finish`, a power cut during a move seldom needs a vouch.
- After `upgrade finish`, shards halt as soon as their decision group's loss is accepted, so `status` asks for their vouches at once. One could ignore that group for good.
- Many splits and merges no longer crash a cluster, and one that has crashed so starts again. A node ends the threads of a shard that it has given up.
- A secure cluster restarts however many hosts it has been given.
- A host that the old root token adds during a rolling `rekey` is not trusted afterwards, and one that the new token adds is.
- A caller that stops reading a stream no longer hangs `/readyz`, the feed or large calls, and an idle stream keeps no buffers. A large request that waits 5 s to be decoded gets 429.
- A decision leader that wakes without its majority no longer stops shards.
- A scan neither holds nor waits for keys from its `before` on, and a page waits only 0.4 s for those beyond its end. While a decision group is down, additions to a counter no longer queue behind one that waits for that group.
- A leader behind a congested link is replaced sooner, and so is the table of a follower that has no room to merge.
- A drained node does not lead replicas that it is given later.
- A shard whose disks are nearly full takes deletes.
- `host remove` moves a leader whose peers are drained.
- With new keys, a store node cannot pose as a coordinator to `curl`, a browser or a generated client. Run `rekey` for that.
- Of two machines that run the same node, one exits with 3. They used to displace each other without end.
- A node that was removed while it was down exits with 3 when it returns.
- The Helm chart leaves out removed nodes, which `host remove` notes in the cluster file. For a host that has gone already, run that again.
- A store node that knows only removed coordinators gets the layout from the other store nodes. `status` names any node that lacks it.
- In a cluster from f7c2f21 whose file names no zones, a healed replica goes back to its first host. It could leave a majority in one zone for good.
- In a cluster that began with one store, a shard that has been taken over can no longer fire a cancelled timer in an added store. Nor can one have a cart paid for that is older than its registrar, and lapses after `upgrade finish`.
- A timer fails if no token of its application allows its operations any longer, unless it was set before `upgrade finish`.
- `bench --cluster` needs `--yes` once the cluster has any row that no run wrote.
- Healing, splits and `store add` give no store to a host that the cluster file has given to another alone.
- The memory budget heeds `memory.high`, and a refused token is told which limit it has met.

Clients:

- TypeScript keeps large numbers whatever `BigInt.prototype.toJSON` does, and exact ones in a copy of a document. Go writes back any document that it has read.
- A Python commit that may have been sent raises `OutcomeUnknown` if the client itself fails. The client works at its process's limit of threads and after a fork, leaves a frozen coordinator with any timeout, and passes over a store node among its URLs.
- The Go, Rust and TypeScript clients date their ids rightly once a wrong clock is put right.
- Clients leave a coordinator that is cut off from the cluster, behind a balancer too.
- The change feed, large reads and `export` go on over a slow link while bytes arrive. A feed passes a frozen coordinator with any timeout.
- The Rust client follows replaced coordinators between calls, and its `transact` runs the body again if a read's snapshot has expired.
- A TypeScript process exits after `close()`, even with a feed, or a frozen or restarted coordinator.
- The Java client outlasts a full executor and an `OutOfMemoryError`, and takes host names with an underscore or a final dot.
- Every client takes a `ca.crt` with byte-order marks, and those that read the file take UTF-16.

## 0.2 (372662da)

### Added

- [`backup`, `archive` and `restore`](../docs/backup.md), with a directory or S3, to any instant.
- [Healing](../docs/growing.md#healing): a replica that is silent for 30 s moves to a spare, or to another coordinator.
- [`host add`, `host remove`, `store add`, `shard split` and `shard merge`](../docs/growing.md), which change a cluster while it sells.
- [A change feed](../docs/backup.md#the-change-feed) in every client, and [a resumable `export`, scans of whole stores and pinned snapshots](../docs/backup.md#export-and-pins).
- [Rolling upgrades](../docs/operations.md#restarting-and-upgrading) from this release on, which can be rolled back until `upgrade finish`.
- [Clients for Go, TypeScript and Java](../sdk/README.md).
- [Timers](../docs/api.md#timers), which undo a cart unless it is paid for.
- For ledgers, currencies, `exist_ok`, and [dated entries and statements](../docs/api.md#reading), though entries from before the upgrade have no date. For scans, `before` and `reverse`.
- [Permissions by prefix](../docs/security.md#permissions), with debits apart from credits.
- [`POST /v1/batch`](../docs/api.md#batches), for many independent transactions in one request. The Python client batches concurrent commits and reads.
- [A Debian package, a container file and a Helm chart](../packaging/README.md), and [settings for nginx and HAProxy](../docs/proxies.md).
- `status --before-restart HOST`, which says whether a restart would stop a group.
- Hosts, zones, spares and moves in `status` and the console, and the whole layout at `GET /v1/layout`. `init` prints which failures its layout survives.
- `ledgerline id`, which prints a fresh transaction id, and `send --id`.
- [64-bit numbers as strings](../docs/api.md#large-numbers), so that JavaScript need not round them.
- Warnings, metrics and alerts for certificates that are about to expire.
- `node --require-generation-id`, for machines that may be resumed from snapshots.
- For authors of clients, [the answer to `leaders`](../proto/README.md) says which decision groups a coordinator leads, and how many the load needs.

### Changed

- A shard with one replica away and another rebooted or emptied [serves again by itself](../docs/recovery.md#shards-that-refound-themselves), with no `vouch`.
- A shard can change its leader [while a decision group is down](../docs/recovery.md#while-a-decision-group-is-down).
- A checkout costs less CPU and writes fewer bytes: see [the benchmarks](../docs/benchmarks.md). Under a light load, most decision groups are idle.
- After a surge, the Rust client's new calls are prompt sooner, and a crowd of reads no longer keeps its commits waiting. If its backlog would run out of time, that goes first for 3 s.
- A backlog no longer starves busy payees, which could keep a store jammed after an outage.
- The Rust client avoids a slower coordinator, and batches applications' own ids better. When it is busy, it reads single keys through a coordinator that takes no commits, which can halve their wait. So do reads beyond two for each commit.
- A decision leader compresses and sends on three further threads. Where applications make their own ids and cores are short, waits are shorter, and the logs take more bytes.
- An overloaded decision group holds keys for less long, and aborts far fewer commits as `busy`.
- An interactive transaction whose condition has failed no longer queues to change its other keys.
- A repeated scan, such as a seat map, costs a shard far less until its partition changes. Replicas no longer begin their large merges together.
- Commits wait less on a disk that has slowed, since flushes and merges take turns at it, and logs need fewer writes. On a roomy disk, a removed file's room comes back over a few seconds. Large values are merged with less CPU.
- A shard's leader keeps the balances and counters that it has written in memory, within its budget. It can therefore take up to 512 MiB more than before.
- Idle nodes use less CPU. In return, a leader that hangs after five idle seconds is replaced up to 50 ms later, and a cut between two leaders can take 0.6 s longer to be found.
- While the catalog is down, a request that names an unknown store times out instead of being rejected.

### Fixed

Lost data, wrong answers and security:

- A virtual machine that is resumed from a snapshot of its memory no longer sells a seat twice or loses a commit, if [its hypervisor says so](../docs/recovery.md#resumed-virtual-machines).
- An id in `Idempotency-Key` is the id of the transaction, over HTTP and gRPC. It was dropped, so a resend paid twice.
- A loss that a vouch has accepted [is reported](../docs/recovery.md#after-a-loss) until `ledgerline losses --clear` clears it. `status` said "all sound" over partial transactions.
- A node no longer deletes or overwrites files that may be somebody else's, such as another replica's log or an operator's `log-0.bak`. It notices a deleted log within seconds.
- Clients refuse a store node's certificate, so it cannot pose as a coordinator on its host.
- The Python client refuses a write after its transaction has ended, an async body in the blocking client, and an empty list of URLs.

Outages:

- `init` no longer puts a group's majority in one of three uneven zones. Given two zones, it makes a layout that survives the loss of one of them.
- Service goes on despite a follower that keeps restarting, a link that stays slow or keeps going down, or a stalled log collector. Log lines are then dropped, and an alert says so.
- A firewall that forgets idle connections no longer delays a change of leader.
- Commits no longer stand still for up to 50 ms when a coordinator rejoins its groups.
- After a power cut, nodes that share a disk start sooner, since filling the page cache gives way to their logs.
- Strangers who stall TLS handshakes no longer make new callers wait.
- A coordinator that restarts while a shard is down passes `/readyz` and gRPC health.
- Commits without an id succeed after the coordinators have restarted while half of them are down.
- A node puts back witnesses that are deleted while it runs, as at a logout, so its next restart does not count as a reboot. It can restart itself after its program was replaced.
- On overlayfs a leader no longer waits for the disk, and a file system that reports no size is not taken to be full.
- Short of CPU, Python's `AsyncClient` no longer begins ever more calls until most time out.

Others:

- Errors name the cause of a failed connection, a refused token in `status`, a bad chain of certificates, a compressed body, a body that is not in UTF-8, and a long URI.
- A node whose host is given by name listens on IPv6 as well as IPv4.
- A request on a gRPC stream keeps its own `timeout_ms` if its call has none.
- Clients that are generated from `/openapi.json` for Python, Go and Java work, and the `.proto` names a Go package.
- The Python client trusts an intermediate authority before Python 3.13 too.
- The commands read files that begin with a byte-order mark, in UTF-8 or UTF-16.

## Builds that were never released

From a build between f7c2f21 and 372662da, upgrade to 372662da first.

From d786d35b or a later build, [upgrade host by host](../docs/operations.md#restarting-and-upgrading) while sales go on. `upgrade finish` raises the cluster version to 14, which gives new timers their [registrars](../docs/api.md#timers), and lets the change feed outlast the replacement of its hosts.
If a shard is refounded meanwhile, an upgraded replica may stay out until one of its peers is upgraded too. Restart that peer although `status` warns: the shard pauses until it is back.
