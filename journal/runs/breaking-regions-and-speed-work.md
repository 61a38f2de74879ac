# An attempt to break regions, and the speed work beside them

A model that wrote none of it read the changes from `fbcdbcc8` to `e2313526`, and staged faults on real processes.
They had four cores of a 32-core machine whose load was 100 to 290, and kept their data in memory. Each figure is one run. Every audit was clean.

## What broke

| fault | cause | cure |
|---|---|---|
| A claim was aborted for good with `too_large`, in a partition that was never beyond the limit | A map's build now rests between picks, and went on counting the rows that had been deleted behind it. A pool whose tickets come and go would get there. | A build that has served a pick begins again before it says so, once for each pick. Merely to forget the count would have let a map grow without bound. |
| `home` gave up after 30 s, in four moves that closely followed another | A leader that waits over 40 ms for a core as it hands over takes itself for unwell, and rests for 30 to 480 s. A shard has no other member at home. | A change of homes ends all rests. The probation remains. |
| `home` during a split waited for the retired shard, and failed. Three at once all succeeded, each naming its own homes | It read the layout only once. | It reads it at each poll. Only these runs test that. |
| A checkout from east took 66 ms on a quiet machine, against the simulator's 42 | The drill's proxies. `asyncio` sets `TCP_NODELAY` only on sockets that it makes, so the accepted ones used Nagle's algorithm. | One pair of runs gave 78 ms before and 55 after. The whole drill then gave 50 with six coordinators, and 60 with twelve. |

Of the six plants that came with the shards' speed work, [one was missed](../corrected-checks/maps-take-adjacent-seats-together.md).

With those cures, six moves in a row on one shared core took 5 to 12.5 s, and the upgrade below passed again, with its moves during a split and a removal.

One fault is open: [the catalog stays away while a member is missing](../bugs/catalog-stays-away-while-healing.md). It failed one of 40 seeds of `regions`. All 41 of `claims` passed.
While a coordinator of `c05bddb9` answers, `home` takes five seconds to say "there is no such path", where a newer one says to finish the upgrade. That was left.

## The run with a median of 608 ms

It kept no logs, so its cause cannot be proved. Three fresh runs with twelve coordinators gave 61 to 67 ms. The one process that holds all the proxies needs 0.3 of a core there, and was already waiting for one half of the time.

| starved | median, ms | a move, and the move back, s |
|---|--:|---|
| Nothing | 64 to 67 | 4.5, 4.5 |
| The proxies, to 0.18 of a core | 82 | 4.4, 4.7 |
| The proxies, to 0.11 | 230 | 5.8, 5.8 |
| The proxies, stopped for 90 ms in each 100 | 1,558 | Both timed out |
| All 21 nodes, on one shared core | 111 | 2.9, over 30 |
| The nodes, stopped for 90 ms in each 100 | 1,528 | Both over 30 |

So a starved rig is enough for the median, and a rest explains the move of 29 s. Once the cores were back, each run returned to 75 ms or less.

## What held

| tried | result |
|---|---|
| The home frozen six times, for 0.3 to 2 s, at 500 buyers a second | Pauses of 1.4 s at most. Some elections went to the far region. All leaders were home 13 s after the last. |
| Three rival moves, with the target region killed in their midst | A pause of 0.6 s |
| The home's links 200 ms slower | Leaders stay, as documented, and checkouts take 665 to 880 ms. None gave up. `home` got away in 6 s. |
| The same by 330 ms | They leave by themselves, with a pause of 1.7 s. |
| 30,000 buyers a second for 10 s without the home | It sold 26,000 a second, and 25,000 buyers gave up. Waits were normal within 10 s of the end, so resends at 400 ms did not keep it overloaded. |
| Five of twelve frozen, three times, with all regions 70 ms apart | Pauses of 0.63, 0.49 and 0.25 s. A round that is put off waits only until the window of entries is full. |
| `c05bddb9` to this build at 1,500 buyers a second, with groups of twelve, a rollback of two hosts, and five coordinators killed while mixed | None gave up, and the longest wait was 0.6 s. |
| The same with groups of six, where those five took a group's majority for 4 s | None gave up. |
| `home` with empty, unknown, repeated and huge zones, before `upgrade finish`, and during a node's removal | Clear refusals, and the removal finished. |

Reading found nothing in these: `none_left`, which still needs a finished map; rows of mixed widths; seeks near the last, which begin only at a key's first version; the rings; sequels in frames; the hedged reads; and the compaction that is put off, which forgoes less than one log file.
A map that never finishes keeps a row for every stem that is written to its partition, until the maps' limit drops it.

## Not tried

Long ticks and the sockets' thread need more cores, so they were only read. Nothing was staged for full disks or the archiver.
No test shows the rule about far followers in `own_sync.rs`. It can only cause more rounds, so it cannot be unsafe.
