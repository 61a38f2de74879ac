# An archive from the decision logs

## The problem

Nothing could undo an application's mistake, or the loss of a whole cluster. Copies of disks do not help: each is of another
instant, so a sale can be in one store and not in the next. Nor could a program follow the commits, or read a whole store.

## The design

A commit's record has all of its branches, and each decision group's log is sorted by timestamp. So those few logs,
merged, are the whole history, and no store node takes part in a continuous archive or in the feed.

- **Readers pull from any replica**, and only what it has applied. A reader asks each leader to log a *watermark* at a fresh timestamp,
  so an idle group does not hold up the merge, and a cluster without readers logs nothing more.
- **A hold** is a replicated record that says how much log to keep. It names only what the archive already has. Entries go to
  `trail-*` files only if a checkpoint passes them while they are wanted, so an archiver that keeps up causes no writes.
- **A base** copies the decision groups' checkpoints before the shards'. A commit that the former have dropped is then in the latter.
  Whether a shard's checkpoint has a commit goes by its place in the feed, since additions arrive out of timestamp order.
- **A restore** runs the missing branches through the shards' own evaluation, and compares each with the hash that it was voted for with.
- **A pin** is in the catalog's log, and reaches the replicas with the census. What it kept begins to age only when it goes,
  so neither a restart nor a deposed catalog leader can break it.

## Options

These were decided by argument. Only the chosen ones were built and measured.

| choice | instead of | why |
|---|---|---|
| Build the new directories offline | A standby cluster that imports the log | No new role in the protocol. Branches are routed by slot, so it follows splits and can change the number of shards. The price: one machine does the work, and there is no warm standby. |
| Keep entries as they are applied | Lend the write-ahead log | A decision whose id has expired is logged but has no effect. Only whoever applies it knows that. |
| Drop held log when the disk fills | Slow the commits | A sale matters more than an unbroken archive, and a new base mends it. |
| Parts of a store are ranges of hashes | A part for each shard | A part means the same after a split. The cursor names slots. |
| List a memtable's families for each page | Keep them in order | Every commit would pay for the order. |

## Measured

`testing/drills/archive.py`, with all 162 nodes and the load on one 32-core AMD EPYC guest. Each run has 3 s of ramp and 8 s at the peak,
with a million accounts; the export's has 20 s and thirty million. They are in the order run, and every audit passed.
The host was busy, and the last column says for how long the guest's cores waited for it.

| run | bought/s | p99 | nodes' cores | result | waited |
|---|---|---|---|---|---|
| plain | 81,079 | 419 ms | 23.7 | | 26 s |
| `--archive --restore` | 81,245 | 108 ms | 17.3 | The archiver took 0.11 cores. Its 557 MB, of 11 s of sales, were restored in 4.4 s. | 7 s |
| `--feed` | 81,246 | 81 ms | 15.8 | `changes --follow` fell behind: by 15 s at the median, and 26 s at the p99. | 2 s |
| `--export` | 72,700 | over 1% gave up | 20.1 | 30,016,604 accounts in 45 s, partly after the sale. They summed to 0. | 69 s |
| plain | 81,247 | 45 ms | 14.4 | | 0.6 s |
| `--archive` | 81,245 | 64 ms | 16.4 | The archiver took 0.11 cores. | 1 s |

Only the last two can be compared: the archive cost 15% more CPU and 43% more p99, against a goal of 15% for each. One pair on this host proves little.
The export's run does not tell its own harm from the host's. The feed missed its goal of a second by far. A stream fetches, merges and encodes
one page of 2 MiB at a time, each after a round trip to the catalog and the leaders. That was [only part of the cause](a-feed-that-keeps-up.md).

## What went wrong

- A request for log could stay unanswered past its timeout while the disk's lane was stalled.
- Writing the trail as an urgent job upset the pacing of checkpoints.
- If a request for a watermark was lost, the archiver read the group's other entries for ever (`archive` seed 1000062).
- A replica that was released left its trail behind, and one that was closed dropped its borrowers unanswered.

An independent check, made as a user, then found faults that the simulator could not, since its archives hold no damaged or foreign files and it restores by timestamp:

- A base reused the last one's runs unread, so one damaged file spoilt every later backup. Pruning then removed the last whole base. Both now read what they rely on.
- Pruning took any file under `log/N` or `runs/N` for its own, and a restore replaced a real `cluster.toml`.
- A date before the archive stood for its first second, which could be after the mistake.
- A backup with a shard down never gave up, and had every group take a checkpoint each second.
- An id from a fast clock, committed after the archive's end, was `cancelled` in the restored cluster. Ids may be three hours ahead. To call every unknown id expired for so long
  would take `resolve` away from all new work, so only those that are still ahead when they are resolved count. One whose date had passed by then was still `cancelled`,
  until [that choice was reversed](ids-after-a-restore.md).
- A cart that was open at the restored instant, and paid later, lapsed as soon as the restored cluster started. An export then lacked its seat, and its payment could not be sent again.
  The restore now marks such a timer as failed, which needs no new state and no command. Its pledges are never cleared. To hold *all* timers until an operator lets them go would also cover
  payments after the archive's end, but whoever forgot that step would keep every cart for ever.
- Every file's checksum depends on `identity`, so that one file could spoil a whole archive. It now has a copy.

## Later runs, below the peak

These are of `medium` on twelve cores, once each.

| run | checkouts a second | result |
|---|---|---|
| `plain archive`, d786d35b | 32,500 | p99 29.6 and 25.4 ms, on 6.1 and 6.0 cores. |
| `backup`, d786d35b | 32,500 | Two leaders were killed. The restore equalled the cluster in all 687,117 rows. The first backup had ended before it was to be killed. |
| `export` | about 24,000 to 28,000 | 30,016,591 accounts in 53 s, the last seconds after the sale. They summed to 0. The run was cut off during its audit. |
