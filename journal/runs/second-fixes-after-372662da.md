# The second fixes after 372662da

These are the changes since `76122f10`. Three independent checks tried that build, and five tried the fixes. Four of the five found bugs that the fixes had brought.
Three of those lost or repeated a sale: [damage over a seal](../bugs/damage-over-a-seal-passes-for-torn.md), [a halted group's archive](../bugs/halted-group-spoils-the-archive.md), and a Python client that stayed with an old cluster.

## What they cost

`ledgerline bench workloads/peak.toml --shape brambleway` ran on one virtual machine of 32 cores and one disk, with the builds in turns. All twelve audits were clean, and no run had an election.

With each build's defaults:

| | `372662da`, groups of five | `7eb10c7c`, groups of twelve |
|---|--:|--:|
| Bought a second | 81,233, 81,251, 81,248 | 72,184, 69,890, 65,731 |
| Gave up | 0 | 527,987, 686,152, 943,123 |
| Median, ms | 24, 14, 15 | 341, 423, 409 |
| p99, ms | 99, 246, 51 | infinite |
| The servers' CPU for a checkout, µs | 203, 186, 183 | 204, 190, 201 |
| Bytes written for a checkout | 7,070, 6,826, 6,509 | 10,700, 10,617, 10,693 |
| Seconds that the cores waited for the host | 84, 2, 2 | 23, 2, 5 |

The generator ran late in all three runs with twelve. They came before `4aec8128`, which costs an even catalog one more round trip.

With `--coordinator-replicas 5 --accounts 3000000 --time-scale 0.25`:

| | `372662da` | `e007260b` |
|---|--:|--:|
| Bought a second, with none giving up | 81,300 | 81,297 |
| Median, ms | 15, 13, 16 | 20, 46, 23 |
| p99, ms | 95, 23, 32 | 37, 185, 44 |
| The servers' CPU for a checkout, µs | 200, 180, 177 | 186, 176, 178 |
| Syncs of logs a second | 3,895, 3,746, 3,377 | 5,966, 4,517, 5,563 |
| Seconds that the cores waited for the host | 4, 30, 85 | 3, 68, 1 |

So seals and pledges together add about half to the median and to the syncs, and nothing to the CPU. They were not measured apart.
The lost rate probably comes from the groups of twelve, which raise the logs' writes from 392 to 731 MB/s on the one disk. That is not shown, since groups of five ran only the shortened peak. It was [traced later](twelve-on-one-machine.md).

## Weak evidence

- No real process was resumed from a snapshot. The fixes for that rest on a model and the simulator.
- Most scripts of fixed bugs passed once, on the build of their fix.
- The 20,000 fresh seeds have not been run, nor all the planted bugs. Pledges hid ten of about 25 that were, until their stories were retold.
- Nobody has tried to refute the arguments on the pages of `unseen-snapshot`, `added-stores-commit-called-aborted`, `forgotten-witness-outlasts-a-vouch`, `feed-stands-still` or `old-id-runs-again-after-a-restore`.
- Two checks excuse more than before: [the causes to refuse a founder](../corrected-checks/causes-to-refuse-a-founder.md), and [the drill of earlier commands](../corrected-checks/earlier-commands-and-new-keys.md).

## Leads

From the simulator, with no test:

- `archive` 1 fails, since the trail's last holder is destroyed while the others are still copying.
- `split` 1000010 failed on a draft of the pledges: every member lacked some of a decision group's log. It was not traced.
- A small change of timing left the shard of a test in `vouching` without a leader. The test of a takeover's memory in `growth` fails on some other seeds.

Seen on real processes, but not scripted:

- With a whole decision group cut off from the stores only, a third of the commits with timeouts of 0.7 s failed.
- After a decision group's loss is accepted, `status` can exit with 0, and the shards then halt at the next sale.
- A shard that had filled a second time refused deletes for 12 s. Its budget for them is not reset when room returns.
- A coordinator that had just been added twice said that too many requests were in flight, under light load.
- Three Java commits took 5.1 s during a one-way cut, where Go's and TypeScript's took under 0.7 s.
- `a_wiped_replica_is_sent_a_snapshot_under_load` failed once with `Busy`, on an overloaded machine.

Only read:

- A resumed shard leader's farewell is not held to its pledges. Its parkings and splits are untested.
- `hear_of_use` dates a peer's word by its arrival, so a woken leader might count one from an earlier life.
- An invitation that lapses clears `has_only_inherited`, so inherited files may pass for rebooted.
- Erasing a last frame that records a checkpoint, after its old files were freed, may cost the whole replica.
- A halted shard that is split before an archiver asks it never answers. `Trail::hurry` checks for less room than `save` needs.
- A late `Hold::Log` still has no guard, though three tries did not show it.
- Rust's builders replace a first condition with a second in silence. TypeScript refuses an empty instance of a class with methods.
- Java moves a direct executor's callbacks to the common pool. A node of `372662da` ignores `Expected-Cluster`.

Of the earlier leads, five were reproduced and fixed: the archive's overlap, another restore's cursor, the feed of an added store, an entry's `app`, and the gap from renewed pins.
Six were refuted by reading, since the first fixes cover them: the race in a split, a loss forgotten by a new catalog leader, a late copy that undoes a split's cancellation, a pin lost by a replica that is cut off, a damaged `head`, and a bounded scan's wait.
