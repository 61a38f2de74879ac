# Parcels and archivers

**Parcels stay, and now work beside an archiver that keeps up.** It then costs the nodes no bytes. The change feed still ends them.

## The problem

Every real cluster runs an archiver, and its hold ended [parcels](fewer-bytes-in-the-decision-logs.md). So 1,540 lines served only the benchmark.
Beside an archiver, the coordinators wrote 840 MB/s at the peak, where one disk sustains 450. On separate machines the losers' p99 went from 445 to 754 ms.

## Where the bytes go

`peak.toml` at a quarter of its rate, with twelve coordinators, one decision group and six shards on 8 crowded cores. Each column is one audited run, counted by thread from `/proc`.
**Only the counts mean anything**: the machine's load was from 30 to 400. The two pairs are of different builds and moments, and a calmer moment has more and smaller writes.

| at 20,300 checkouts a second | archiver, before | archiver, now | | none | archiver, now | change feed |
|---|--:|--:|---|--:|--:|--:|
| The coordinators' logs, MB/s | 153 | 81 | | 57 | 54 | 124 |
| Their trails | 0 | 0 | | 0 | 0 | 122 |
| Their tables | 11 | 10 | | 10 | 9 | 8 |
| What their APIs send | 15 | 23 | | 4 | 23 | 18 |
| The archive | 11 | 12 | | | 11 | |
| The nodes' bytes for a checkout, stores included | 11,361 | 8,774 | | 6,709 | 6,605 | 13,769 |
| All logs' syncs a second | 8,946 | 10,964 | | 3,091 | 2,434 | 1,382 |
| The servers' CPU for a checkout, µs | 201 | 191 | | 138 | 149 | 144 |
| The archiver's cores | 0.08 | 0.13 | | | 0.17 | |

- **An archiver that keeps up causes no trail.** All that it cost was twelve whole copies of each body. So to link a finished log file in place of a trail's would save nothing there.
  It could halve the change feed's bytes, and was not built: a trail's entries have marks that the log lacks, a log has entries that were later replaced, and its files are reused because new data is slow.
- **A new cluster writes a trail of each group's first 64 MiB**, which is 0.75 GB on twelve disks. Parcels cut that short, so beside an archiver eleven groups could write 8 GB. That is probably the rest of the 840 (calculated).
- **A base** is read from each group's last member, four groups at a time. One of 0.4 GB under load took 7 s, cost the stores' APIs 0.04 cores, and caused next to no trail.
  **The wait of 7 s during a base of 10 GB on separate machines was not reproduced, and its cause is unknown.**

## Removing parcels

One binary had them on and off. These runs were not audited.

| | with | without |
|---|---|---|
| One machine, two groups, 18 s: median; p99s; logs | 28 to 29; 52 to 70, 102; 406 MB/s | 29; 58, 98; 725 MB/s |
| The same for 54 s | | **134,766 gave up.** Median 81, 672 MB/s |
| Twelve machines, six groups: median | 163, and in a calmer run 125 | 212, and 123 |
| There, with eleven groups | 198 | 276 |

So they save bytes and no wait, until the disk is the limit. Without them one disk does not carry the peak, and separate machines wait up to two fifths longer. So they stay.

## The design

It rests on two things that were there. A live parcel outlasts the loss of any five disks for however long it lives, which is all that `testing/models/pieces.py` shows. And the log's owner says when one is released.
So **no rule about quorums changes**, and there is no new model. The invariant is in `crates/coordinator/src/decision/unread.rs`:

> Whatever a hold keeps names only parcels that are live, or that a later entry has whole.

1. **A parcel is *unread*, and so live, until every archive's hold has passed the last entry that names it.** That is replicated state, and checkpoints have it. Such entries stay in the trail.
2. **A replica lends entries together with their live parcels**, in one answer, so both are of one history. The leader has them in memory. A follower refers the archiver to it, and gathers pieces only while it knows of no leader.
3. **The archiver rewrites each such entry** into one that carries its bodies, and takes its cursor from the original. So an archive has the format that it had, restores do not change, and refused buyers' bodies still reach no archive.
4. **If a hold is 8 s behind, no more parcels are made. At 12 s the unread ones are logged whole**, each at that age, so they come no faster than they were made. The same happens sooner if the log would be 40% and 50% full with them. Parcels then pause for 30 s.
   An archiver that returns reads on from the naming entries until it has met those parcels.
5. **A replica refuses a cursor from before a parcel that is gone**, as it does at a gap in its trail. So nobody reads ahead for one that will not come.
6. **Only a continuous archiver's hold allows parcels**, from cluster version 19, and not while a base copies the coordinators' groups. No checkpoint whose feeds refer to a parcel is lent, and under load nearly all do.
7. **If the pieces cannot be had**, which is beyond the promises, the leader gives the parcels up and the archive shows a gap. It waits as long as the trail does: ten seconds if they seem lost or a log or disk fills, and otherwise ten minutes.

### Options

These were decided by argument.

| option | why not |
|---|---|
| Trails keep pieces, and readers rebuild from four members | It would serve the change feed too. But custody would have to count ten in place of seven, and a member would have to rebuild its own pieces of a day's log. Those are rules about quorums, and nothing models them. |
| Keep parcels live until the archiver returns | An archive may stall for a day, and no log is cut meanwhile. |
| Bound the lag by bytes alone | At a low rate a parcel would then live for hours, and no newcomer joins until it is released. |
| Archives store the parcels | Restores, audits and pruning would all change, and refused buyers' bodies would be archived. |
| The archiver asks for a parcel by its number | After an accepted loss, another history has the same terms and numbers. |

## The whole peak

`testing/beside-an-archiver.py` with `--accounts 3000000 --time-scale 0.3` on 32 cores. Each is one audited run, with a verified archive. They are of the first version, **before the last two mends below**.

| | median; winners' and losers' p99 | logs, MB/s | the host took |
|---|---|--:|--:|
| No archiver | 25; 46, 72 | 402 | |
| The archive in memory | 29; 84, 116 | 463 | |
| The archive on the nodes' disk | 188, and 80,874 gave up | 544 | 5% |
| The same, before this work | 312, and 338,690 gave up | | 8% |

So that version missed the goal of a tenth. So does [the final one](runs/one-machine-after-0.4.md#three-cases): on a busy host its medians were 264, 36 and 203, and buyers gave up in the first run. With 0.4 they gave up in all three.

## What went wrong

- **To log parcels whole fills the very log that it is meant to free**, by four times their pieces. The first bound looked only at the log.
- **When parcels ended, those that shards were still owed kept the log uncut** just as it began to grow four times as fast. They are now logged whole at once, as for any other reader.
- **A segment took only 4 MiB of each group's log.** Each costs several commits' round trips and some syncs. With two groups and the peak's bytes, in large orders on a crowded machine, the archiver copied 13 and 22 MB/s of 44, and the members wrote trails at 600 MB/s.
  With 32 MiB among the groups it copied 17 and 34, and two such runs had no trail. In two more, where a round trip took 0.3 s or the disk was crowded, it still fell behind. Backups keep the small segments, by which they tell of their progress.
- **The first bounds were 2 and 3 s.** An archiver is slow just when the machines are, so slowness added work, and the pause kept it so.
- We guessed that the lenders' jobs starved at a low priority. They have the usual one.

## Costs

- 630 more lines, in place of 1,540 fewer.
- The leaders send the bodies unpacked, which is half as much again, and followers used to send them. The archiver packs them on its one thread: about 0.6 cores at the peak (extrapolated).
- Logs are cut a second later, and a newcomer joins as much later. Both take 12 s or more just after an archiver has stopped.
- An archiver that stops has 8 s of bodies logged twice. When it returns it holds those in memory, and writes them as one segment: about 1.5 GB and 0.4 GB at the peak (calculated).
- Beyond the promises, what an archiver has yet to copy of the last 12 s needs four of a group's disks, where one sufficed.

## Evidence

- `testing/sim/tests/scripted/naming/archived.rs` demands an archive without a gap after five lost disks, restarts, stalls and a group without a leader, and one with a gap where it must have one. Four plants are caught there.
  Its bursts of faults passed in 64 further seeds, on earlier states of the code.
- 620 runs of `--twelve --story archive` passed, 100 of them with the final bounds. Of the first 120, 45 lent a parcel and 9 logged one whole. That story allows gaps.
- On real processes at 16,000 checkouts a second, a decision leader was killed, the archiver paused and then killed, another leader killed a second later, and the archiver started again after 28 s.
  The archive had no gap, and a restore from its first, empty base equalled the cluster in all 4,258,285 rows.

**Only argued:** the invariant itself, and giving up for a full disk or after ten minutes.

## Left

- The change feed costs a group of twelve about four times its bytes, for a day after any read.
- The archiver reads, packs and writes in turn. To overlap those would halve its lag.
- If a group is down while another is read, the archiver gives it only a second at a time. That may be too short to read ahead through a long stall, so those commits wait until the group is back.
