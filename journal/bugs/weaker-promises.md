# Where the documents promised less than was required

[The list of promises](../../testing/promises/promises.md#where-the-documents-promise-less-than-the-brief) found 25 such places in `714682b`. This is what has become of each.

| | subject | state |
|---|---|---|
| S1 | Two bad disks of five | [Fixed](two-old-disks-of-five.md). |
| S2 | A whole group on old disks | [Fixed](restored-group-answers-too-soon.md) where anybody knows better. Otherwise [open](unnoticed-old-majority.md). [A stall](restored-group-forgets-a-fence.md) after such a restore is open. |
| S3 | A majority lose or damage their disks | Logs [are scrubbed](log-is-never-scrubbed.md), and what remains [is kept](short-logs-delete-table.md). Damage can still go unseen for a day, and three partly damaged copies are not pieced together: a missing feature. |
| S4 | Nothing checks the operator's `vouch` | It [refuses a broken log](damaged-last-frame-passes-for-torn.md), and any risk [that its flags do not accept](vouch-needs-no-flag.md). [An erased last write](erased-last-frame.md) was called impossible to allow for, wrongly. |
| S5 | Resumed snapshots, stale witnesses, disks that lie | [Fixed](resumed-snapshot.md) where a node that it talks to has evidence. Otherwise [fixed for a shard's votes, and open for the logs of odd groups](unseen-snapshot.md). |
| S6 | No backup | A missing feature. |
| S7 | The last copy is deleted for room | [Fixed](repair-deletes-last-good-copy.md). |
| S8 | Wrong clocks | [Fixed](fast-clock-expires-outcomes.md), for any minority. Outcomes last for a day by design. |
| S9 | A needless `conflict` | [Fixed](conflict-before-finish.md). |
| S10 | A fresh read expires | [Fixed](fresh-read-expires.md). |
| S11 | A replay comes out differently | A safeguard, with no known cause but lost data. |
| S12 | A store that is taken over, and shared budgets | Large messages are [fixed](store-node-stalls-coordinators.md). [Lies](lying-store-halts-decisions.md) and [silence](silent-store-holds-up-rebooted-groups.md) are open. Tokens [share out connections](one-token-fills-a-gateway.md). Other budgets for each token, and revoking one key, are missing features. |
| S13 | A majority of the coordinators | [Fixed by a setting](coordinator-majority-is-not-enough.md), and open without it. |
| S14 | A shard needs every decision group | [Open](shard-waits-for-unrelated-group.md), unless the groups have every coordinator. |
| S15 | A rebooted replica, with another away | [Impossible](rebooted-replica-waits.md). |
| S16 | A flood of `resolve` calls | [Fixed](resolve-flood.md). |
| S17 | Nobody relays | [Fixed](nobody-relays.md), and [for reads](reads-take-no-detour.md). |
| S18, S21 | Overload, and recovery from it | Fixed for most [surges](retries-outlast-the-surge.md), and for [pauses](short-pause-jams-commits.md). Open: [starts](slow-start-at-the-peak.md), surges with no capacity to spare, and [slow recovery from some bursts](../runs/fault-tests.md#bursts-and-surges-after-the-fixes-for-overload). The [generator](late-generator-buys-nothing.md) is fixed. |
| S19 | Distant followers | [Fixed](distant-followers-keep-a-sick-leader.md). |
| S20 | A lookup may say "unknown" for ever | By design: only `resolve` can make final an id that never arrived. |
| S22 | Writes wait for a copy or for merges | [Open](writes-wait-for-copies-and-merges.md). |
| S23 | A leader that is short of CPU is deposed | [Open](short-of-cpu-is-deposed.md): it cannot be told from one that has stopped. |
| S24 | Starved backlogs and reads | Fixed for [distant clients](distant-client-starves-backlog.md) and [abandoned reads](read-outlives-client.md). Also for [clients that just retry](retries-outlast-the-surge.md). |
| S25 | Not checked at the peak | It was, [before and after the fixes](../runs/fault-tests.md#the-latest-results). No answer was wrong, and two faults missed their times. |
