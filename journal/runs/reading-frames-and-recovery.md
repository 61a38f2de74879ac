# Reading frames, dozing and recovery in combination

An independent check, by a model that wrote none of these changes. It looked for a seat sold twice, a lost commit and a stale read.
It read code, wrote scripts for the simulator, and ran seeds and planted bugs. It put no load on real processes.

## Found

| fault | shown by | now |
|---|---|---|
| Old disks in most of a decision group and of a shard overruled an absent good replica, and a seat was sold twice | A script | [Fixed](../bugs/laggard-speaks-for-restored-groups.md) |
| A shard that has been taken over fires a cancelled timer, and undoes a paid cart | A script | [Open](../bugs/lying-store-fires-a-cancelled-timer.md). The shop guards against it |
| Seven votes for the largest payouts in one message were too long to decode, and the coordinator closed the connection | A unit test | Fixed: such a vote joins no others |
| A replaced parent's new leader kept late reads for a takeover that could not end. No caller waited for it | Two seeds of the mixed story below, and a script | Fixed |
| No simulated node ever received a whole frame | Reading | The story `frames` |
| The history's checker read scans with the shards' own code | Reading | It has its own |
| A third of the seeds of `split` had lost their harmed disks and the five seconds | Reading | The story `split-alone` |

It missed one in code that it had read: a new leader evaluated the branches that a closed group had sent during its takeover. `c3e250d1` fixed that.

## Could not break

| change | what was tried |
|---|---|
| Frames and `Message::Replies` | Order between a frame and a large branch, a cut frame, a node that changes shard while its frame is held, and a branch's decoded body going to another. That is matched by address, and its handle keeps the memory. |
| Flat feeds, the ring of attempts and the lock table | A body in the wrong entry after a drop or a restore, and a record that keeps its last owner's keys. |
| Bundling and dozing | Anything that rests on time. Both only delay messages or ticks, and no read relies on a lease. |
| Packed entries | One packing taken for the other, and a deposed leader that applies its own copy of a replaced entry. It drops those copies before it applies anything. |
| A shard's log every 250 ms | A feed that drops what only the leader has. A survey is answered from the applied log. |
| The allocator | A block that changes class in `realloc`, one that is freed by another thread, and a thread that is ending. By reading only: neither Miri nor a sanitizer was run. |
| Splits | A paused branch or a parked intent at the seal, a deposed parent's refusal, a read from before the decision, and a deletion that expires within a copy. |
| Closing | A parking from an earlier closing or era, and an escrow with a parked addition. |
| Cluster versions | A rollback between the two steps, a store node that claims a later version, and a hello whose number overflows. |
| Ids after a restore | A cancellation that an older build logged being read as undone. |
| Deleting files | A released tenure under an old layout, pruning beside a running archiver, and a resumed export. |

## Seeds

| stories | runs | failed |
|---|--:|--:|
| `frames`, `carts`, `heal`, `split` and `tangle`, from 731000000, with the first fix | 810 | 0 |
| A scratch mix, from 732000000: `split` with whole frames, carts in half of the seeds, and harmed disks beside moves | 541 | 2 |
| `frames`, `carts`, `heal`, `split`, `split-alone` and `archive`, from 733000000, on `2d603e10` | 1,614 | 0 |

Where a seed with moves could not finish, the mix checked only that no outcome had changed.
A member changed hands in only 6 of its runs, though a third allow it. So moves during a split are hardly tested.

## Planted bugs

These ran through `cargo xtask plant`, in a build without optimization. All 68 that had been added since `f7c2f21` with a script as their catcher ran first. Two were missed, and both are caught now.

| planted bug | what was wrong | now |
|---|---|---|
| `any-reopening-unparks` | Missed. The shard could park the group again before the script looked. | The script holds the catalog's word back meanwhile. |
| `roll-call-on-an-old-layout` | Missed. The added store's own nodes also expose the old layout. | A new script has them down. |
| `stamps-with-applied-fences`, `undo-restores-before-image` | They no longer compiled. | They follow the code. |

`cargo xtask lint` checks that an edit applies, but not that it compiles. So all that had not been run were applied together, and type-checked.

In all, 183 of the 314 were seen to be caught. `undo-restores-before-image` was applied outside the tool, to an optimized build. These runs were on `04af4c3d` and `cbdcdeda` but for that one, and not on the last code.
The other 131 were only type-checked. They are those with seeds or a saved cluster as their catcher, those with slow scripts, and many in `node` and `replica`.
