# Reading the changes to the commit path and the layout

An independent check, by a model that wrote none of these changes. It looked for a lost commit, a seat sold twice, an untrue answer,
a panic that a message can cause, and a wait without end. It was nearly all reading. Only the faults below were tried on real processes, and without load.

## Found

All three came with `store add`, and were seen on a small local cluster with three spares.

| fault | history | now |
|---|---|---|
| A commit was reported as aborted | Back up the twelve first nodes, add a store, and commit in it. Restore and reboot the twelve, while the store's three nodes stay up. `resolve` said `aborted`, and `status` exited with 0. The old layout calls those three spares, so no roll call asked them. | Fixed, within the limits below. `resolve` times out, and `status` says what to do. It has a scripted test and a planted bug. |
| `vouch --name` panicked | Stop the coordinators, and name a node of the added store. | Fixed: it gives an error. |
| `losses` did not see added stores | It went by the cluster file, so their nodes "gave no report", and their losses could not be cleared. | Fixed. |

After a reboot, a roll call now also asks the spares, and the nodes of stores that are forming. It waits a second for a silent one.
To wait for ever, as it does for a shard, would let one dead spare stop all sales after a power cut.

## Left open

- The first fault remains if no node of the added store answers within that second, or if their hosts were added after the backup. The documents say so.
- `vouch --rebooted --yes` releases a group that waits for a later layout, though that layout is a sign of old disks. It gives only its usual warning.
- By reading only: `store add` tries several coordinators. One that is cut off from the spares can reject the change while another's try is under way,
  and the command then says that the cluster has not been changed. To repeat it shows the truth.

## Could not break

| change | what was tried |
|---|---|
| The shard's reused records, escrows and buffers, which were not adopted | State left from the last owner, partitions with one hash, and a leaf that splits without new abbreviations. An escrow is reused only when empty, and records compare whole keys. |
| Sorted decision logs | Ways to trip the new assertion: batches that overtake each other, two leaders that share a batch, ids that expire on the way, and a restored catalog. |
| The coordinator's clock | A phase without a timer, an entry that is never granted, a lost wake-up, and held messages that outlive their term. Holding a message is only a delay, and a batch is still asked for after it was ordered. |
| The ring of calls and attempts | Numbers from peers that are far outside it, and the floor while there are stragglers. |
| The feed's lazy index | An inquiry that misses a commit after a checkpoint, a restore or a drop. Each lookup first covers the whole feed. |
| Open groups | A count of zero or of too many, and a draw with every group closed. |
| The layout | A group formed twice by a late order, a catalog restored while a store forms, unknown numbers in relayed messages, orders from spares, and a rejection while another copy of the commit is under way. |
| Brief lives, lags, detours and pings in turns | An ignored member that still counts as answered, and overflow from echoed times. Ignoring a member is the same as losing its messages. |
| Witnesses in several places, and answers after a resumption | A stale witness that speaks for an old disk, and an id that is drawn after the check. |
