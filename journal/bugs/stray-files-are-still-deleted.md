# Some files of another replica are still deleted

**What you would see.** Another replica's log is deleted if you put it among a replica's own `damaged-*` files. So is a run of an earlier build, on a disk that is short of room.

**What to do.** Keep rescued files outside the data directories.

**Open.** It is what [an earlier fix](unnamed-directory-is-deleted.md) leaves, and was given its tests in a review of that.

**How it shows.** An operator moves another replica's files into a data directory, without their identity. A start deletes a log that lies among the replica's own `damaged-*` files.
It also deletes a run of an earlier build, or a lone log, if the disk's free room is not over twice their size.

**Cause.** Neither file says whose it is, and a replica must be able to delete its own to make room for a repair.

**A fix that has not been tried.** Mark a log's name as a run's is. That does nothing for the files of earlier builds.

**Tests.** `a_strangers_log_among_a_replicas_own_damaged_files_stays` and `a_run_of_an_earlier_build_stays_on_a_short_disk`, in the simulator's `deletions`. Both are expected to fail.
