# The promises, on a default cluster of twelve

A model that wrote none of the nodes or clients ran [the recorder](../../testing/promises/README.md) on a release build of the final nodes, `945169bc`.
**No run had a wrong answer or a lost commit. With 204 nodes, power cuts missed the five seconds. At 0.8 of the peak, buyers never stopped giving up.**

Each cluster was what `init` makes of twelve coordinators in three zones, with spares and TLS. All nodes shared one ext4 file system on a loop device in memory, so syncs were cheap. A power cut dropped what had not been synced.
The recorded clients, which also claim seats, make their own ids, so all eleven decision groups were in use.

## The runs

Each was run once, and inflicted each fault once. `repeat.sh ledgerline twelve` has their settings.

| seed | nodes, cores | bought a second | faults | recorded calls, commits | planted violations caught | verdict |
|--:|---|--:|---|---|--:|---|
| 52 | 48, 20 | 8,096 | An upgrade from c05bddb9 host by host, more decision groups, a merge and two splits under faults, a power cut, a refounding, five old disks, an emptied zone, a home cut off. An archiver ran, and its restore was audited. | 966,279, 146,288 | 76 of 76 | **Pass.** The slowest outcome took 4.3 s. |
| 51 | 204, 24 | 62,038 | Every leader killed, paused and cut off; a storm; a race; two power cuts; old and empty disks; five coordinators cut off, emptied, and trapped on bad disks; a zone killed | 2,865,167, 463,166 | 58 of 58 | **Fail:** see below. |
| 53 | 204, 24 | 33,339 | The same | 1,390,221, 193,592 | 58 of 58 | **Fail:** see below. |

Two runs of half a minute with no fault chose the rate. At 0.7 the cluster bought 59,006 a second. At 1.0 it bought 78,477, and one buyer gave up.

## What failed at 0.8 of the peak

| check | what happened |
|---|---|
| The five seconds | Outcomes took 8.2 s after a power cut, and 10.1 s after one from which a coordinator did not return. Starting the nodes took 4.9 and 4.4 s of that. This is [slow-start-at-the-peak](../bugs/slow-start-at-the-peak.md), and worse than its page said. In the other eleven faults no outcome or lock took over 4.2 s. |
| `resumes` | The first stoppage, of 5.5 s, left a backlog that never cleared. Buyers gave up until the end, seven minutes later: 6.9 million in all. Three to five cores stayed idle. Eight had given up before any fault, so this rate was at the limit of these cores. The cause was not traced. See [buyers-give-up-after-a-pause](../bugs/buyers-give-up-after-a-pause.md). |
| `answers` | 18 commits got a 503 with no `outcome`. [The reference](../../docs/api.md#problems) allows that for a commit that is turned away before it is decoded, and the check does not know it. The check was left as it is. |

Run 53 followed, at 0.4, to tell overload from the rest. The power cuts still took 7.0 and 7.6 s, of which 4.3 and 4.7 went on starting, and no other fault's outcomes or locks took over 3.9 s.
Sales did recover each time, but `resumes` failed after both cuts and after the trap, and 550,142 buyers gave up. That trap came first, while run 51 was still being judged on the same cores. `answers` failed 25 times: the three that it printed were such 503s.

Rehearsals on earlier builds, with four to six cores of a crowded machine, had no wrong answer either, apart from [a 429 that the check did not know](../corrected-checks/the-recorder-of-promises.md#claims-twelve-coordinators-zones-tls-and-upgrades). The last, with no idle core, missed the five seconds by up to 6 s in a race and a power cut.

## Beside the record

- `earlier-clients.sh` passes on the same build, both on upgraded clusters and on new ones.
- [Fifteen planted bugs survived, and are now caught](../corrected-checks/fourteen-planted-bugs-that-survived.md). A whole `cargo xtask plant` took 23 minutes on ten crowded cores, and 104 minutes of CPU.

## Not covered

- Faults at the whole peak. Real disks, more than one machine, and distance between zones.
- Splits, the archiver, the feed, timers and the upgrade at over a tenth of the peak.
- Wrong clocks, full or damaged disks, floods, healing after destroyed machines, a rollback of the upgrade, and `surface.py`.
- `--old-disks`, explanations, PostgreSQL, tokens other than the root one, and the client libraries. [The list](../../testing/promises/promises.md#promised-since-c05bddb9) marks each promise that is not judged.
