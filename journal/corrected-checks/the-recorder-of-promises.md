# Changes to the recorder of promises

## For `00268e9`

All were made before the loaded runs, from the public documents. Nobody else has reviewed them yet. No limit of time was changed, and no fault or traffic was removed.

| change | why it is as strict |
|---|---|
| A group's majority is half its members and one, where the code said 2 and 3. | For three replicas the formulas give what they gave. For five, two lost coordinators excuse nothing, so `outcome-5s`, `unlock-5s` and `lock-age-5s` apply and a miss is exit 1, not 3. `majority` forbids an acknowledgement by two of five. |
| A rebooted replica counts once four of five are whole. | It is the documents' rule. For three it is unchanged. |
| `catch-up` and `digests` cover all five replicas. | More replicas must agree. |
| `decision-followers`, `limbo` and the traps take just enough replicas to leave the leader one short. | The same for three. For five, leaving two up tests the boundary, which leaving one would not. |
| `reads` works out where each page ends, and its cursor. | Stricter: before, any short page with a cursor passed. |
| `replay` compares an interactive transaction's reads with their versions and cursors. | Stricter: before, only the values. |
| `durable` follows the audit's cursors. | Before, a partition had to fit in one page. Now every page must be right and the chain must reach its end. A planted violation drops the last page. |
| `unlock-5s` does not count the time for which the test itself keeps the disk within its reserve. | Its overwrite cannot commit then, by design. This applies only in the new faults `nearly-full` and `full`. `outcome-5s` and `lock-age-5s` go on counting in `nearly-full`. |
| New: `reasons` and `limits`. | Before, any reason but the five true ones passed. Now `too_large` needs a transaction that is, `disk_full` a full disk, `cancelled` an earlier resolve, and `conflict` a commit to what was read. 408, 413 and 429 are still failures, since no request here is large. |
| New: `goes-on`, `quota`, `conflict-first`, `stale`. | Additions. `refusals` and `porcupine` hold refusals under `conditions_first` to the same truth as others. |
| `id-reuse` also sends an interactive commit again with `conditions_first` reversed, and wants 422. | An addition. A first draft did this to commits with no reads, which get their old outcome and not 422. `api.md` lists the option as content without that exception, but defines it only for interactive transactions. The answer is harmless, so it is reported as a fault of the document and not judged. |
| Three planted violations use any even block, not only the tenth. | The same violations. A short sample had no tenth block. Ten more are planted for the new checks. |
| New faults: `thin` (a narrow link), `starve` (a twelfth of a core), `nearly-full`, `full`, and 15 for groups of five. | Additions. A thin or starved leader is a minority, so the five seconds run throughout. |
| New traffic: buyers who read first, paging transactions, and one transaction a second at the 16 MiB limit. | More load than before. |

Two later changes judge nothing. After the first run, the background load got a terminal, so that buyers who gave up are
counted each second and not every 107. After the third, `CALM` was added for looking into single faults.

A second reviewer, who did not write these changes, read this table and the changes to `timing.go` and `cluster.go`, and found them as strict.

## For `714682b`

Made from the public documents by a second checker, who has not read the implementation either. No limit of time was changed, and no fault or traffic was removed.

| change to what was there | why it is as strict |
|---|---|
| `unlock-5s` and `goes-on` do not count the time of a flood. | They end in a commit, which an overloaded cluster may turn away. This applies only in the new faults `flood*`. `outcome-5s`, `resend-5s`, `sticky-5s` and `lock-age-5s` go on counting there. |
| `answers` allows 400 while a coordinator's clock is over three hours slow. | `api.md` says so, and the call changes nothing, which the audit checks. This applies only in the new faults `clock-far:*`. 410 is never allowed. |
| `outage` kills a majority of its group, where the code said two, and is followed by 18 s of calm. For a group of coordinators it kills half of them all. | The same for a shard, which was its only target. The calm lets `resumes` judge. |
| An episode also waits, for up to 30 s, until the background load buys again and nobody gives up. | The next fault would restart the five seconds, and so hide a load that does not resume. |
| `catch-up` also fails if a group is still halted after 20 s. | Stricter: before, it had 90 s. |
| Once `catch-up` has failed, the test runs any `vouch` that `status` offers. If that does not help, clients stop trying, and `durable` fails once instead of `durable`, `payments`, `seats-once` and `counters` for every commit. | The run has failed by then. The audit can now show what was lost, and a missing audit is no longer reported as seats sold twice. |
| A block or a bank is used only once it has been opened. | Before, an outage of over 90 s made `partial-read` blame reads of accounts that the test had never opened. |
| `goes-on` also covers `one-link*` and `blackout-but-one`. `durable` also reads back the large documents. `outcome-5s` also times questions about old ids. | Stricter. |
| `dev` is always told how many replicas to make. `LAYOUT=init` takes the groups that `init` makes for real machines. | Local clusters still have three by default, and `init` now makes eleven groups of five. The check of the groups' sizes is unchanged. |
| Every node has `clock/shift.c` preloaded. | It adds nothing to the clock outside the faults `clock*`. |
| The report names the faults in which a wait was too long, the faults that were left out, the idle cores, and how long many nodes took to start. | It judges nothing. |

| new | what it demands |
|---|---|
| `resumes` | Once every group has a majority, the background load buys under half of its calm rate for 5 s at most, and nobody who arrives after the first 5 s gives up. Its reports lag, so 2 to 3 s more are allowed. |
| `resend-5s` | A client that only resends, with a timeout of 250 or 500 ms, has its outcome in 5 s. |
| `sticky-5s` | So does a client that knows one coordinator, unless that is down or cut off by more than one link. |
| `true-conflict` | At some instant of the request, a read would have answered differently. `reasons` asks only that somebody had written there. |
| `expiry` | No 410, since no id here is a day old and no snapshot a minute. `answers` fails too: this names the cause. |
| 28 faults in `hard.go`, four kinds of client in `clients.go`, six planted violations, and `surface.py` | Additions. |

Two of the additions were wrong at first, and were corrected after the runs that showed it. The client `blink` gave one account over 10,000 entries, of which the audit reads one page, so
`durable` and `payments` failed for that account. It now has accounts of its own, and neither check changed. `resend-5s` counted the time for which the test keeps the disk within its reserve, when writes
are refused by design. It no longer does, like `unlock-5s`, and `outcome-5s` still holds `resolve` to 5 s there.

`sigterm` still allows 1.5 s, as `testing/independent/README.md` does and as `operations.md` did on `00268e9`. That page now allows 2 s.

### After the second review

A second reviewer, who wrote none of this, read the changes above without running them. They found that no limit had changed, and that no check was weaker than listed.
They also found the eleven faults below. The corrections were made after run 11 had begun, and a third reviewer has read them.

| the reviewer found | what was done |
|---|---|
| 1. `repeat.sh` can never exit with 0, since no system can pass every `literal:*` fault. | It now exits with 3 if that is all that failed. That is still no pass. The README says that safety goes first. |
| 2. Two scripts outside this folder name its old place. | Reported to their owner. |
| 3. A run could pass with faults left out, and `peak` ran nothing. The new faults give old seeds another order, and a run of 400 s reaches fewer old faults. | With `ONCE=true`, a fault that is left out gives exit 2. `peak` is filled in. The seeds of `00268e9` no longer repeat their runs. |
| 4. `resend-5s` blamed a flood for turning commits away, which `api.md` allows. So did `outcome-5s`, for old ids that are sent again. | Those waits now fail `literal-outcome-5s` only, so the run still cannot pass. `resolve` is held to 5 s in a flood as before. |
| 5. `answers` allows a slow clock's 400, and the 5 s checks then blame it. | No change. Like a 503, it is no wrong answer, and does not stop the clock. In run 11 every coordinator gave it to `resolve`, which breaks B13. |
| 6. `power-vouch` vouched for nodes that might not have started, and ignored the result. | It waits until all answer. The run fails if that takes 30 s more, or if `vouch` fails. No 5 s run meanwhile, which is looser: the time that starting takes is judged in `power:*` instead. |
| 7. `whole-old` did not restart halted nodes, as `recovery.md` says to. With `LAYOUT=init` it gave other groups two old disks. | It restarts them. `whole-old:decision` is not inflicted with `LAYOUT=init`, where no run used it. |
| 8. The new calm means that no fault lands on a backlog. | New fault `outage+kill:seats`: the leaders die 1 s after an outage ends. It comes after the shuffled faults, so seeds keep their order. |
| 9. One good second in seven could pass `resumes`, and its figures came only from `ledgerline bench`. | It also adds up the bad seconds, and judges the recorder's own shoppers. A busy machine does not give exit 2, as was proposed: B13 says "at any load". |
| 10. Seven cases could pass without testing anything. | Exit 2 if a trap has no id to ask about, no copy had begun, or a clock did not move. `surface.py` notices deleted files, wants a TLS alert and the reason for each refusal, and says what it skipped. |
| 11. Three small false alarms. | `surface.py` compares only the named fields, and goes on if a read does not wait. A weak flood gives exit 2, and the rest is still judged. |

The reviewer also listed changes that were harmless but not recorded: `SKIP`, 900 s more of background load, no recording after the history is closed, and `hold` waiting for resenders.
They noted that the data was not read if the last power cut needed a `vouch`. Now it is.

Two more changes came from the runs. The planted violations are judged side by side, which saves two minutes and gives the same verdicts. `surface.py` has a new case 19, for D64.
`repeat.sh full` also has a new run, 15, for the fault that run 14 left out.

### After the third review

The third reviewer, who also only read, found that no limit of time had been loosened. These corrections were made after nearly all the runs in `promises.md`. A fourth reviewer read them, and found them correct.

| the reviewer found | what was done |
|---|---|
| `power-vouch` was looser than described. | The description above is corrected. |
| `resumes` could charge a fault's first bad seconds to the fault before. | Its sum starts again if a fault begins at any time up to the report. |
| Surface cases 5 and 19 could pass without testing anything. | A part that is skipped gives exit 2. Case 19 wants commits before the signal, and a final outcome for each id after it. |
| Run 34 of `peak` is overloaded on purpose, so `peak` always exits with 1. | `promises.md` says to judge that run by its answers. |
| A late resend in a flood gives exit 3, like the faults that no system can pass. | The README says so. The report names the fault, so read that. |
| The check that a clock has moved passes if its request fails. | Not changed. |
| `outage+kill` changes the targets of the later traps, for old seeds. | Listed here. Run 11 and the trial came before it. |

## Batches and `Idempotency-Key`

No check, limit, fault or seed changed. Two blocks of `Client.call` became `willWrite` and `record`, word for word, so that the new clients share them.
The clients of `ways.go` run beside the old ones in every run, and add about 270 transactions a second. They draw nothing from the faults' seed.

**An independent check** read these changes and found them as strict. `surface.py` also counts `/v1/batch` among the routes for data, and stores are added only with `GROW`.

## A writer may fetch the layout

Surface case 12 wanted 403 for an application's token on `GET /v1/layout`, as on every route that is not for data. `security.md` gives the layout, like the cluster file, to any permission but `metrics`.
For that one method and path the case now wants 200, with no token, private key or name of data in the answer. Strangers and the metrics token must still be refused, as must a writer who changes the layout.

**An independent check** read the change and found it as strict. The route is new, it has the rule of the cluster file, and every older route is held to what it was.

## The feed outlasts its hosts

The recorder never excused a 410, but no fault took all of a group's nodes, so it could not see [that loss](../bugs/feed-does-not-outlast-its-hosts.md). It did excuse an old cursor that only ever timed out.

The new fault `replace-all:decision-0` has a run of its own, 25, so that run 24 draws the faults that it always did. After that fault, and at the end of every run with `CHANGE`, about forty old cursors must get their pages within a minute.
On `a1c49abf` the oldest got 410 for the whole minute. On `e980f412` the run passed, and caught its 71 planted violations. Each was run once, on eight cores.

This only adds demands. It was written by an independent check of the backfill.

**Another independent check** read it (`9b50019e`), and found it stricter. No limit changed, and run 24 skips only the new fault.
The fault removes each host in good order, so it does not cover hosts that die faster than the feed is copied.

## Claims, twelve coordinators, zones, TLS and upgrades

The clients of `claims.go` run beside the old ones in every run, and add about 300 transactions a second. With `CHANGE`, half of the carts also claim seats. They draw nothing from the faults' seed.
The other additions need their own settings, and no limit of time changed. `trapOfFive` became `trap`, which chooses the same nodes of five.

**One check accepts more.** In the first rolling upgrade, one commit of 260,500 calls got 429, "this node is leaving", because SIGTERM came while its body was arriving. `answers` knew no 429.
The documents have it: "send it again", and it changed nothing. `answers` now accepts a 429 only from a node that is obeying SIGTERM at that time, and demands that an id which was only ever turned away so has not committed. A planted violation shows each half.

**Review,** from reading, by a model that did not write it. The old check was wrong, and the new one accepts no more than the documents allow. The 429 must have no outcome, and its call must overlap that node's SIGTERM, which another check bounds at 1.5 s. Reads and batches get the same allowance.
