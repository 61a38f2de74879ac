# The first fixes after c05bddb9

Eight authors fixed the known wrong answers and losses. Then a model that had written none of a fix read it, and staged its likeliest faults on real processes. Their pages are in [the list of runs](README.md).
The cluster version is 18. No release has it yet.

## What became of the known bugs

| | bugs |
|---|---|
| Fixed | A failed future in a body's value, in all five clients. The shop's released seat. The mirror's old rows. Equal values and lapsing carts in a replay. Pins across securing, and the rejected `upgrade finish`. Misdated sales, and a restore's early or lost dates. One disk costing the feed its commits. The lost checkpoint. The rolled-back witness. Both bugs of the tallies, and tallies across a split. |
| Fixed if asked | A stolen token's timers stop with `token revoke --stolen`. A plain revocation lets them fire, and says so. |
| Narrowed, with an expected failure | A late thread's writes (fixed only for asyncio's tasks and Python's threads). An old id after a restore. A catalog on old disks, and a replaced machine that returns. The unseen snapshot in odd groups. An old majority. The last good copy. The overwritten replica. Stray files. |
| Only warned of | A `where` with a path or an operator, and the entries of an unopened account. [Rejecting them](review-of-replays-reads-and-strays.md) broke two programs that c05bddb9 serves. |
| Tried, and not kept | A distant seal for two lost writes, which saved no commit. Watching a body's threads and promises in Java and TypeScript, which refused or froze right programs. An election after a resumed leader, which forgot a told outcome. |

**The readers found a fault in every author's work.** Four lost data or answered wrongly: two more ways for one disk to cost the feed, a paid sale that was called aborted, and the election above.
Others had weakened a promise: one lying store could stop the catalog, and earlier commits could not all be looked up during a roll call.

## What is worse than in c05bddb9

- If the trail's writes hang on a majority while a reader holds the log, [commits stop](breaking-the-feeds-custody.md) after about 160 MB. c05bddb9 went on, and dropped entries that the feed needed. The documents' "hold up no commit" now has that exception.
- In a decision group of odd size, with a shard dead, a new leader [pauses outcomes](tallies-on-real-processes.md) for about a second.
- During a roll call, lookups of the last 100 ms of commits wait if only a dead shard has their tally.
- Behind links of 1.2 s, a catalog of three [gives no dates](../bugs/distant-catalog-gives-no-dates.md).
- A client's first id waits for the cluster's date, and a body that returns 10,000 rows takes 2 to 11 ms longer.
- An upgrade from 372662da stops the cluster, unless it goes by way of c05bddb9.

## Seeds and planted bugs

| on | what | result |
|---|---|---|
| `132069c6` | 5,000 fresh seeds of the routine stories, from 27011000000 | 26,999 runs passed. In `slog` 27011002342 [a shard waits for an operator](../bugs/overruled-voter-strands-its-shard.md), with nothing lost. That is not fixed. |
| `132069c6` | Every planted bug but three that need builds of their own | 405 caught and two missed. [Both](../corrected-checks/a-shared-tag-and-an-expired-id.md) were then caught, and so were those three. No one run had them all. |
| With heads, before they landed | The scripts, and the fixed seeds | Three failed, each for a bug that is now fixed: [a full disk](../bugs/upkeep-takes-the-logs-last-room.md), [a hand-back](../bugs/hand-back-called-off-after-its-farewell.md) and [a flooded leader](../bugs/refusals-delay-outcomes.md). |

Nobody has staged those three fixes on real processes, nor [the feeds' trimming](../bugs/hung-shard-fills-coordinators.md) but its author. The whole of `testing/defects` and the record of every promise were not run.

## The peak

`4c833703` has [two tables of figures](the-rebuilt-commit-path.md#the-build-before). It carried the shortened peak three times, where c05bddb9 failed twice. **It did not carry the whole peak:** 547,000 to 932,000 buyers gave up in each run, while 372662da carried it in turns. All twelve audits were clean. c05bddb9 was not run on the whole peak.

The logs levelled off at 612 to 624 MB/s in all three runs, against 713 to 733 when the load was carried. The median wait for a decision rose from about 35 ms to about 100, while the coordinators used 9 of their twelve cores.
That points at the disk's sustained rate, so a shortened run flatters any change that saves no bytes. It is an inference: no run had its data in memory.

## Next

- [The peak's runs](../heads-apart-from-bodies.md) point at a lighter leader, so that two groups suffice, and at the bytes.
- [The design for fewer bytes](../fewer-bytes-in-the-decision-logs.md) has a model, and has had no independent attack. It would leave no zone with a whole body.
