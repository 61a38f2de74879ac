# An attempt to break value logs

An independent check of [value logs](../values-written-once.md), on real processes with four cores of a crowded machine. Four clients wrote, overwrote and deleted
documents of 0.3 to 20 KB, sixty to a transaction, and read some back. Each run ended with an export, compared row for row with what they had been told. No row and no read was wrong.

## Found

- [Cutting the logs short destroyed the newest run](../bugs/short-logs-cut-a-run.md). Fixed.
- Two older faults of full disks: [a stale reading](../bugs/freed-room-is-seen-late.md), and [the line for deletes](../bugs/writes-pass-the-line-for-deletes.md). Both fixed.
- **The ballast for merges does not shrink when the value logs have gone.** On disks of 800 MB it stayed at 80 to 128 MB, and writes were refused with the tables at 75%, until a merge needed that room.
  It is left, and the manual now counts it.

## What held

| tried | seen |
|---|---|
| One replica killed within 80 ms of a link, three times, and all three at once, four times | Nothing was set aside. |
| While stopped with links, directories copied by `cp -r`, `tar`, `cp -a --sparse=always` and `cp -al` | Each copy started as sound. |
| Damage in a stopped replica's linked file, and in a running leader's run. An emptied disk | The export was right. No replica set its files aside, so the damage may not have been read. |
| An archive begun over value logs, and restored | 69,119 rows were right, and the restored tables had ten value logs. |
| A split and a merge under load | Right. The merge took 32 and 40 s, and 59 s before value logs. |
| Every `linkat` fails | No value logs, logs of 21 to 28 MB, and a clean restart. |
| c05bddb9 upgraded node by node, rolled back, upgraded and finished | No chunk was written before `upgrade finish`. After it, the old build refused to start and spoiled nothing. |
| 29 value logs, half of their rows deleted, and then 1 MB left on every disk | Writes went on within seven seconds. |
| 65 layers, all replicas killed as the first wide merge began, and on to 108 | 220,906 rows were right. No node passed 190 MB. The merge had not ended. |
| Twelve more of `testing/defects`, about disks, damage and logs | They passed. |

The commit's changes to existing tests are as strict as before: the table's model keeps its old cases, and a simulated power cut keeps only a value log's two names.

## Scans

400,000 orders of about 600 bytes for 4,000 customers, in 18 layers. Single runs, by the CPU time of the shard's three nodes, since waits were noise.

| | before | with value logs |
|---|--:|--:|
| A page of 20 of one customer's orders | 1.6 ms | 2.0 ms |
| A page of 100 | 4.5 ms | 2.6 ms |
| An export | 1.7 s | 2.0 s |
| The table | 115 MB | 134 MB |

The pages differ by less than the noise, so nothing was mended. A table larger than memory was not tried.

## Not tried

Real power cuts and torn writes, which only the simulator has. A log that a new leader cuts back, except as the kills brought it about. XFS, Btrfs, ZFS and `rsync`. A wide merge to its end on a roomy disk, and the peak.

**Read, and not run.** While a file has two names, the figures for the log and the table both count it, and so does the room that a replica expects from deleting its table.
A copied segment still has its run's keys at its end. If the log reuses it and stops just there, a start takes them for a torn frame, which errs on the safe side.
