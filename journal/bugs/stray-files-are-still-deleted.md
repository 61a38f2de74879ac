# Some files of another replica are still deleted

**What you would see.** On a disk that is short of room, another replica's log is deleted if you put it among a replica's own `damaged-*` files. So is a run from before release 0.4, in a cluster that began before that release.

**What to do.** Keep rescued files outside the data directories.

**Open.** It is what [an earlier fix](unnamed-directory-is-deleted.md) leaves, and was given its tests in a review of that.

**How it shows.** An operator moves another replica's files into a data directory, without their identity. A start deletes them if the disk's free room is not over twice their size.

**Cause.** Such a file does not say whose it is, and a replica must be able to delete its own to make room for a repair.

**Narrowed twice since.**

| case | now | test in the simulator's `deletions` |
|---|---|---|
| A log among the replica's own damaged files went on any disk. | Its frames are salted by the identity that wrote them. A start keeps one that fits none of the directory's identities, present or set aside, if there is room. That needs no mark in its name, and so covers earlier builds' logs. | `a_strangers_log_among_a_replicas_own_damaged_files_stays` |
| A run without a mark went on a short disk, in any cluster. | A cluster that began with 0.4 or later has never had one of its own, so it keeps it on any disk. | `a_run_of_an_earlier_build_stays_on_a_short_disk` |

A first version looked after the start had set its own files aside, and so kept those whenever their identity had been deleted. A test of `replacing` caught that. It now keeps them only if it restarts again before it has caught up. A start reads up to 4 MiB of each log that is set aside.

**Where it ends.** In an older cluster an unmarked run has the name and could have the bytes of the replica's own waste. So has a log whose identity is damaged or gone. To keep those on a full disk would leave no room for a repair.

**Expected to fail:** `deletions::it_stays_there_on_a_short_disk_too`.
