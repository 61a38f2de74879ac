# An attempt to break five fixes for disks and elections

A model that wrote none of them read `b35b5e05`, `1d4db5ca`, `738311f2`, `73a61fc6` and `0c5786a0`, and staged their likeliest faults. The real processes were a debug build on four cores of a busy machine, so the times are rough.

## Found

| commit | fault | what was done |
|---|---|---|
| `b35b5e05` | With a resumed leader and one old or empty disk of six, the group forgot an outcome where it had waited before: 8 of 48 simulated histories. | [Reverted](../bugs/resumed-leader-leaves-no-leader.md). |
| earlier | 25 of those 48 forget one without it too. In all of them the hypervisor is silent, and no shard has a tally. | A case of [`unseen-snapshot`](../bugs/unseen-snapshot.md#what-remains), which now has an expected failure. |
| `1d4db5ca` | If the spare's room went after the move began, the group stayed on two tables beside a spare with room. Seen for 70 s on real processes. | [Fixed](../bugs/repair-deletes-last-good-copy.md#moving-it-instead). It now moves on after 3 s. |
| `1d4db5ca` | Before `upgrade finish`, a lying store could have the catalog send a message of version 18. Seen in the simulator. | Fixed, on the same page. |
| `738311f2` | With a full `/dev/shm`, each restart counted as a reboot, and nothing warned of it. | [Fixed](../bugs/copied-witness-speaks-for-an-old-disk.md#a-rollback-in-place). |
| `0c5786a0` | The rest of its bug had no expected failure, and [one check had become weaker](../corrected-checks/denser-samples-hide-a-planted-bug.md). | Both have scripts now. |

## Tried on real processes, and right

| scene | result |
|---|---|
| A bit flips in a table of 200 MB, on a tmpfs that is 70% full. One spare is too small, and one is as large as that disk. | It moves to the second in 3 s, and stays. The old files go afterwards. None of 215 commits fails. |
| Both spares are too small. | It is repaired in place, after the wait of ten seconds. |
| The source and the former holder are killed during the move, and restarted. | The move ends in 4 s. |
| The successor is killed. | After 30 s the member goes back, and is repaired in place. |
| A witness on a disk: from `c05bddb9` to this build, back, and forward again, with the peers paused. | Every restart stays a restart. |
| `/dev/shm` is emptied under the running node. | The next start is a restart. |
| It is emptied while the node is down, is read-only, or has another user's directory under the node's name. | Each start counts as a reboot, and the node rejoins. It writes nothing to that directory. |
| The witness gets its old bytes back in place within 0.2 s, beside an old copy of the data. | `c05bddb9` starts as sound, and this build as suspect. |
| A loop device with ext4 is rolled back, and mounted again. | Both builds start as suspect. The kernel gives the new mount a new id. |
| A coordinator and a store node are away for over 2,500 entries. Eight times, their four peers are killed under load and restarted on disks that are full to the last byte. Then all go back to `c05bddb9`. | All 5,009 commits are there, and nothing is set aside. Commits resume 0.1 s after room does. Until then they are unknown, and reads can time out, as with `c05bddb9` alone. |

## Only read, or not tried

- The unit and the chart keep witnesses in memory, and the image defaults to `/dev/shm`, so they make no stamp. Neither systemd nor a container was run.
- A stamp is named after its witness's whole path, which has the cluster's id, so two clusters share none. Each start on a disk clears a sixteenth of the orphans for each replica.
- A store that lies about its room can draw a replica, as any spare can once a holder is silent.
- A coordinator's replica was moved for room only in the simulator. It needed a copy of 83 KB, with eleven amounts of free space up to 900 KiB. It moved with 30 KiB, and copied in place with the others. Every run passed the checks, but that window is too narrow for a lasting test.
- No file system was rolled back while it stayed mounted, and no real disk lost a synced write.
