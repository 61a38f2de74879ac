# The first fixes after release 0.4

Independent checks had found 57 bugs in `e3bb3c84`. This page has what became of them, what further checks found, and what is left. Each bug has [its own page](../bugs/README.md). All checks and reviews here are models' work.

## The 57

The scripts of 55 pass. The two collapses under load are open, and have [a deterministic test](../the-client-in-the-simulator.md) that is expected to fail. It fails only on the number of groups in use, so passing it will not show that the collapses are gone.

They were run together once on `0b6cc854`, on a machine with a load of 70 to 200. `python-feed-ends-at-one-frozen-coordinator` failed in that run, with 3 of 18 feeds ended, and passed five later runs. A second try that timed out on the busy machine would explain it, but that was not traced.
The scripts of [the two majorities](../bugs/two-majorities.md) were [replaced](../corrected-checks/joining-on-half.md), since they demanded the unsafe join.

## What further checks found

| part | build | finds | of those, caused by a fix | open |
|---|---|--:|--:|--:|
| The core: torn writes, vouches, delay | `e3bb3c84` | 2 | | 0 |
| The clients: partitions, overload, TLS | `e3bb3c84` | 6 | | 0 |
| Archives, `rekey`, homes, full disks | `e3bb3c84` | 9 | | 0 |
| The fixes for requests, dates and commands | `61ea508d` | 3 | 2 | 0 |
| The fixes for SQL, bodies and recipes | `61ea508d` | 5 | 2 | 0 |
| The fixes for quorums and halts | `a2d3cf0d` | 2 | 0 | 0 |
| The fixes for tallies, claims and splits | `0b6cc854` | 1 | 0 | 1 |
| The fixes for archives | `0b6cc854` | 3 | 1 | 1 |

The open ones are [a snapshot from an old catalog](../bugs/old-catalogs-snapshot-misses-a-sale.md) and [copies of an archive](../bugs/earlier-release-takes-a-copys-hold.md). The model also found [another way to two majorities](../bugs/successor-counts-a-lost-answer.md), which is fixed. CI found that the shop's mended refund broke [the steps after a mass deletion](../bugs/shop-cannot-refund-a-withdrawn-seat.md).

No attempt broke the new rule for rejoining, in 44 rounds on six, eight and twelve coordinators and 8 upgraded clusters. Two recorded runs on `0b6cc854`, with 403,000 calls and 101 faults on six coordinators, kept every promise that they check. 3,885 sales with SQL in three languages matched their rows.

`testing/drills/earlier-clients.sh` passes on `78063bbf`, with the release's clients on upgraded clusters and on new ones. The release's [saved clusters](../../testing/saved/README.md) open.

Nobody has tried to break the last fixes: `ea1ed44e`, `78063bbf`, the clients' `825a519f`, `4cdcc0c0`, `da8b783f` and `0dac8ba1`, `96e4433f`, or the explanations, the chart and the ballast of `3f8bdf88`.

## What it costs

`peak.toml --shape brambleway --accounts 3000000 --time-scale 0.5`, on one quiet machine of 32 cores, in turns with the release first. Each cell has the median of purchases, their p99 and that of refusals, in ms, for buyers who do not read first. Every audit passed, and nobody gave up.

| | first | second | third |
|---|--:|--:|--:|
| `e3bb3c84` | 46; 195; 255 | 32; 56; 78 | 37; 72; 101 |
| `78063bbf` | 35; 109; 146 | 31; 55; 76 | 31; 54; 76 |

So the fixes cost the peak nothing that shows. Both first runs had slow syncs, and no gain is claimed. The whole peak, with 30 million accounts, was not run.

The price is in availability:

- With only a bare majority of an even group up, a member that reboots waits for one more.
- While every store is away, no outcome is told.
- A group that cannot rebuild a parcel waits for a vouch.
- A sale with SQL takes two more round trips to PostgreSQL.

## CI

Each stage now has a deadline, and CI checks for free disk. A known issue's script that reaches no verdict is tried three times, and then fails. The two scripts of the collapses are not run there, since each takes 15 GB and a quiet machine.
The first whole run stopped at six broken links and a plant that did not compile. The second failed the test of a mass deletion, and an expected failure that another fix had ended. The third passed. The fourth failed on [a control that had always been at its limit](../corrected-checks/a-control-at-the-limit.md). In the fifth the baseline's PostgreSQL could not bind its port, which had been free since it was chosen. It is now held until the server listens.

## Older bugs

| state | bugs |
|---|---|
| Fixed | A leader that spoke for a shard, a tally that was named before it was logged, clocks that are wrong in turn, late orders about the layout (for the commands), ids that the resolver deleted too soon, another prefix's id in an explanation, asyncio's task factory, Python 3.10's refusal, and a flush that queued behind a resting one |
| Narrowed | [A replaced coordinator after a vouch](../bugs/forgotten-witness-outlasts-a-vouch.md), [old majorities](../bugs/unnoticed-old-majority.md), [early carts](../bugs/frozen-gateway-shortens-a-cart.md), [twin clusters](../bugs/first-hosts-form-a-twin.md), [stray files](../bugs/stray-files-are-still-deleted.md), and SQL that goes around its guard |
| Tried, and failed | Telling no outcome at all without a tally failed 12 of 2,430 runs, and [tallies in two stores](../tallies.md) lost in the model. A thread for [idle Python clients](../bugs/idle-client-misses-new-coordinators.md) hung forked children. A patch for [slow links](../bugs/slow-links.md) would slow sound shards. |
| Only argued, with no review | [An old cluster that runs on after a restore](../bugs/successors-sell-in-the-old-cluster.md), a stranger who puts off the first `bootstrap`, and refusing a standby that is not synchronous |
| Not tried | Holding a returning replica against the feeds, parked commits after an accepted loss, gaps in the archive, replays, most wrong clocks, signed layouts and terms, and the suspicions that were never traced |

The README now lists every open bug. 25 more have an expected failure, and about 30 of its lines still have none.

## Leads

- Two scripts with bad majorities [gave wrong answers](../bugs/successor-counts-a-lost-answer.md) when forming the cluster took one more round trip. They were not examined.
- An old catalog reopens if only one store contradicts it, so revoked tokens may work again.
- A shard member's old and new holders can both keep running, and leave the third replica empty.
- The script of [the halt](../bugs/halted-group-passes-for-a-second-history.md) failed once in 18 runs, before `ea1ed44e`.
- With parcels and a dead former leader, a first read of the feed got no answer for 60 s in the simulator.
- Under an old pin a page of `store.scan` took 2.1 s, against 0.44 s in the release. Its bound was lowered, and it was not timed again.
- While the resolver is shut out, a frozen seller's prepared row can still block buyers.
- The limit of 512 bytes on a URI refuses Python's feed for a long prefix that is not ASCII.
- A plan's body or a checksummed entry that cannot be decoded still stops a node.

## Checks that were not made

No fresh seeds, and no whole `cargo xtask plant`: the new plants compile, and most were tried with a switch or not at all. The older scripts in `testing/defects` were not run as a whole. The simulator's story of upgrades goes from version 17 to 19, and not from 18, which one upgrade and rollback on real processes did.
Several new tests were not seen to fail without their fixes: those of the restore's clock, the two queues, `held_by`, ownerless pins, most of the resolver's, the two about halts and vouches that `61ea508d` and `a2d3cf0d` add, and those of the dashboard, the chart, the console and copies of archives. Where they have scripts, those failed before and pass now.
The manual's contradictions are mended in part. What its last cut dropped is not restored.
