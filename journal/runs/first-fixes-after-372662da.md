# The first fixes after 372662da

Of the 74 bugs that had been reproduced on `372662da`, 61 are fixed. Ten independent checks then found 57 more: three tried `372662da` itself, and seven tried the fixes.
Of those, 43 are fixed. [The known issues](../../README.md#known-issues) have the rest.

Every check of a fix found something. Two of the fixes' own bugs sold a seat twice, and both came with [bequests](../bequests.md). [One is open](../bugs/lone-newcomer-passes-for-rebooted.md).
Nothing was found in the fixes for the takeover, for a split's source or for retiring a parent. Nobody has tried to break `a27805d4` or `712a445f`.

## What they cost

`ledgerline bench workloads/peak.toml --shape brambleway` ran on one virtual machine of 32 cores, with the two builds in turns. All six runs bought 81,200 a second, nobody gave up, and every audit was clean.

| | `372662da` | `a26409df` |
|---|--:|--:|
| Median, ms | 27, 15, 14 | 16, 26, 15 |
| p99 of purchases, ms | 2,211, 368, 105 | 72, 504, 122 |
| The servers' CPU for a checkout, µs | 208, 183, 177 | 181, 182, 178 |
| Bytes written for a checkout | 7,480, 6,707, 6,688 | 6,708, 6,694, 6,578 |
| Seconds that the cores waited for the host | 102, 211, 26 | 29, 302, 114 |

No cost shows in CPU or bytes. The host was too noisy to show or rule out one in latency. The fixes were not measured one by one, and the peak has no timers, splits or moves.

## Weak evidence

- Only the four scripts about takeovers and splits were run five times, and the one about pruning ten times. The others passed once to three times, on the build of their fix.
- The new tests of witnesses, twins, vouches and bequests, and those of `712a445f`, were not run without their fixes.
- The simulator has not run its 20,000 fresh seeds on these nodes. `heal` 73 failed once on an earlier draft: by reading, `settle` can return before a removal in the catalog's log has committed.
- The scene of `heal` 903437050225 has no scripted test.

## Leads

Seen on real processes, but once only, or with no control:

- Four nodes of thirty stopped without a log line, a second after a start that followed a power cut. Their exit codes were not kept.
- With 1,024 pins and 1,800 renewals while the archiver is stopped, the catalog's log overflows, and the archive gets a gap.
- Pins outlive their revoked tokens, and 1,024 of them refuse the root token's `export`.
- `ledger.entries` with an `after` from another restore gets 200 and no entries.
- `changes?stores=NEW` gets 400 from a coordinator that missed the `store add`.
- After long outages, 24 of 973 firings of timers had no date.
- A successor at a new address was not taken in for 60 s while the original was paused.
- Two runs with moves on mixed builds ended waiting for a vouch. They were not repeated on the release alone.
- A killed `export --to` fails at its rerun once its file has appeared. `rekey` drops comments. After the upgrade from f7c2f21, `status` offers a rollback.

Only read, and could lose data or answer wrongly:

- A parked commit may be dropped after an accepted loss.
- An emptied newcomer may pass for rebooted in the catalog, a shard or a group of five, or after it joined by a vouch. With a third replica that is up but cut off, `status` may advise the harmful vouch.
- The archive's audit does not check that a segment follows on from the last. Two archivers and a place that is put back might replay commits twice.
- A late `Hold::Log` can undo `archive release`. `shared/listening.rs` tells old ids by its node's own clock.
- A peer that starts trusts a belief about the date that its sender doubts.
- An entry's `app` can be a number if the coordinator's registry lacks the name.
- A member deletes its trail if its disk is full for a moment, even if it has the last copy.

Only read, and could stop or delay:

- A hollow leader skips terms, and may be held up as if it had missed a vouch.
- A newcomer inherits once in each life, and a vouch ends an inheritance. Narrow links and nearly full disks were not tried.
- An heir that asks faster than the leader's echo returns may never be served by a follower.
- Pins do not expire in an undated spell. An export at an old pin waits for a key that a dead decision group took later.
- A catalog whose log stalls may keep a shard sealed. One whose syncs alternate between slow and fast may hold up sales each time.
- A large segment on a slow link may make `backup` give up. `undone.jsonl` stops tracking keys at 64 MB.

Refuted by reading: a replay that comes out differently, and a base that begins in pruned log.
