# A new directory might never be synced into its parent

**How it showed.** It was found by reading. A start synced only the directories that it had just made. If it was killed in between, every later start found them there and
synced nothing, so a power cut could take a replica's whole directory.

**Fix.** Every start syncs each directory on the way to its data, up to the root of that file system, or to the first that it may not write to.

**Test.** `a_start_syncs_the_directories_that_it_finds_into_their_parents` in `crates/cli/tests/cluster/directories.rs` traces a restart's system calls. It fails on the old code.

**Cost.** A few syncs at each start.

**Who tried to break it.** An independent check traced real starts on a new path, on one that a killed start had left, and through a symbolic link. Each synced every directory from the replica's own to the root. It cut no real power, and ran only as root.
