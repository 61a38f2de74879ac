# One machine, after the work on speed and overload

One guest of 32 AMD EPYC cores and one disk ran everything. Waits are in ms. **Every audit was clean, and every archive verified.**
`ee2b38bd` took turns with release 0.4. It lacks three later fixes of the Rust client and the archiver, and its benchmark gave a buyer's later calls [shorter timeouts](../corrected-checks/the-clients-backlog-without-a-forecast.md), which matters only in a backlog.

## Three cases

`peak.toml --shape brambleway --accounts 3000000`, for 30 s with steered ids and for 18 s otherwise. The archive was on the nodes' disk. A cell has the median; the p99 of winners, of losers; and the share of the cores that the host took.

| | first | second | third |
|---|---|---|---|
| 0.4 | 329; **264,791 gave up**; 8% | 43; 713, 1,101; 1% | 48; 1,972, 2,327; 0% |
| `ee2b38bd` | 48; 1,050, 1,169; 4% | 47; 205, 287; 1% | 42; 1,695, 2,367; 4% |
| 0.4, own ids | 248; **71,442 gave up**; 1% | 306; 5,763, 6,037, and one gave up; 4% | 95; 2,589, 2,909; 1% |
| `ee2b38bd`, own ids | 42; 2,143, 2,283; 2% | 122; 542, 583; 6% | 47; 147, 209; 3% |
| 0.4, beside an archiver | 1,557; **423,772 gave up**; 2% | 76; **16,149 gave up**; 1% | 79; **219,762 gave up**; 0% |
| `ee2b38bd`, beside an archiver | 264; **5,230 gave up**; 4% | 36; 181, 242; 1% | 203; 7,382, 7,419; 1% |

**The aim of 20 and 50 is missed, and these runs show no gain in the default case's median.** Own ids are now as quick as steered ones in two runs of three, and nobody gave up with them. Beside an archiver two runs of three fell far behind.

This host's disk was slow. Syncs had a p99 of 7 to 229 ms, and both builds' medians were two thirds longer than on the quiet one below.

| a quiet host, 18 s, one run each in turn | median | p99 of winners | of losers | of reads | µs a checkout |
|---|--:|--:|--:|--:|--:|
| `ac48ea78`, before this work | 27 | 66 | 94 | 44 | 194 |
| `d3fe5afd` | **25** | **46** | **72** | 27 | 199 |
| `d3fe5afd`, beside an archiver that writes to memory | 29 | 84 | 116 | 53 | 207 |

An earlier pair on that host, with 3% and 2% stolen, had 56; 714, 932 and 38; 88, 121. The whole peak, with 30 million accounts, was not run on one machine.

## Where the time goes

The leaders' histograms, which are up to an eighth too high: the median; the slowest 1%. The limit counts six syncs at [this kind of disk's 0.4](../what-slows-a-sync.md#the-disk-by-itself), and thirteen wake-ups of 0.03. The parcel goes beside the votes and the timestamp.
The first two runs are the second pair above, and the last two are those of the quiet host.

| step | limit | 0.4 | `ee2b38bd` | `ac48ea78`, quiet | `d3fe5afd`, quiet |
|---|--:|--:|--:|--:|--:|
| Until the wave | 0 | 4.6; 21 | 3.8; 16 | 3.8; 10 | 3.6; 8 |
| Until the first vote, with that | 0.1 | 7.7; 53 | 7.2; 49 | 6.1; 18 | 5.1; 13 |
| The parcel is on ten, from the wave | 0.9 | 14; 148 | 15; 82 | 8.2 | 7.7 |
| The entry is on seven | 0.9 | 9.2; 107 | 10; 57 | 5.6; 23 | 5.1; 12 |
| The tally | 0.9 | 10; 107 | 10; 53 | 6.1; 21 | 5.6; 14 |
| **A checkout; a loser's slowest 1%** | 3 | 43; 1,101 | 47; 287 | 27; 94 | 25; 72 |
| Cores used by coordinators, stores | | 9.3, 8.6 | 9.4, 9.1 | 9.5, 7.9 | 9.5, 8.3 |
| Their threads that waited for a core | | 5.1, 13 | 5.4, 14 | | |
| Syncs a second; the logs' MB/s | | 9,090; 375 | 9,443; 378 | 12,467; 400 | 13,852; 402 |

There is one machine, so none is last. The slowest buyers commit twice, or meet a spell of the shared disk. [The trial](../the-peak-with-two-groups.md#what-stands-in-the-way) has what stands in the way.

## Other workloads

One pair each on the noisy host, for 6 to 12 s, with a million accounts or fewer. Nobody gave up. So few runs show only that nothing collapsed.

| median; worse p99 | 0.4 | `ee2b38bd` |
|---|--:|--:|
| `hot-section.toml`, its two phases | 30; 63 and 62; 176, with 6% stolen | 39; 118 and 23; 88 |
| `doors-open.toml` | 129; 378 | 56; 267 |
| `best-available-one-block.toml` | 21; 59 | 20; **106** |
| The peak with `--secure` | 56; 978 | 56; 239 |
| `small`, at 400 a second | 4.8; 22 | 4.8; 9 |
| `brambleway`, at 400 a second | 9.7; 24, on 7.5 cores | 8.1; 16, on 6.2 |

## Overloads

One run each at half its length, with a million accounts. All of the new client's runs had [a bug that could leave a group idle](../bugs/emptied-backlog-keeps-its-group-idle.md), and none was repeated after its fix.

| `surge.toml` | commits a second in the surge, and the two phases after it | gave up in those | stolen |
|---|---|---|--:|
| 0.4 | 90,000; 85,000; 83,000 | 366,740; 50,434; 91,125 | 2% |
| `b13d378d`: two groups, the old client | 120,000; 118,000; 100,000 | 79,056; 95,152; 16,250 | 0% |
| `e3a67582`: the new client | 95,000; 102,000; 95,000 | 406,554; 0; 0 | 0% |
| `0e7c771d` | 74,000; 75,000; 89,000 | 667,258; 3,398; 2 | 13% |
| `0e7c771d`, with a tenth of the reads | 106,000; 101,000; 100,000 | 297,681; 0; 0 | 0% |
| Its nodes, with eleven groups and 0.4's client | 115,000; 115,000; 90,000 | 166,724; 144,662; 6,753 | 0% |

**Those who come after a surge are now served, but sales in it are 79 to 88% of the best run's, where the aim is 90%.** The cause is not known. The idle group is one suspect, and [no passing at the shards](../credit-for-what-is-outstanding.md#a-shards-window-was-blind) another.

| six coordinators paused for 5.5 s at the peak | gave up | p99 under 1 s after | under 250 ms after | stolen |
|---|--:|--:|--:|--:|
| 0.4 | 1,616 | 3.5 s | 6.5 s | 0% |
| `b13d378d` | 711 | 4.5 s | 9.5 s | 0% |
| `e3a67582` | 12 | 6.5 s | 11.5 s | 0% |
| `0e7c771d` | **188,912** | 9.5 s | 18.5 s | 5% |

So on one machine the backlog cleared more slowly than with 0.4, which spread it over more groups.

On `4a3fc998`, with the benchmark's timeouts as they were in 0.4:

- `slow-commits-keep-all-groups-open` and `overload-outlasts-a-pause-on-a-slow-disk` each passed five times in a row.
- `jam-after-outage` passed once, and ran out of time once without a verdict.
- The recordings `slow-start-at-the-peak` and `buyers-give-up-after-a-pause` still fail, on waits alone. Seed 51 of the promises was not run.

## Mechanisms for load

Of 31, four went: opening groups by load, holding for the log, the client's rescue, and its resting of slow groups. So did the gateways' doubt, hopelessness and the spill, which were parts of others.
Two came: gathering resolves, and ending parcels for an archiver that lags. That leaves 29, and it is not one loop yet.

## Independent checks

- **Archives with parcels:** 21 runs under faults, each restored and compared. One [false warning](../bugs/paused-archiver-believes-a-gap.md), which is fixed.
- **Starts, and upgrades from 0.4:** nothing was lost within the promises. Two finds need [every coordinator on an old disk](../bugs/added-stores-commit-called-aborted.md), and are open.
- **A reading of all changes** found no loss, and [rejected three changes to tests](../corrected-checks/the-clients-backlog-without-a-forecast.md#review). All three are undone.

`test_a_frozen_shard_and_the_key_that_is_held_meanwhile_are_named` failed once at a load average of 300. Its second buyer got the seat first, probably because the test gives the first only 0.3 s. That is not mended.
