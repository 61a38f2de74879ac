# A damaged replica cannot start on a disk that stays full

**What you would see.** A damaged replica cannot start on a disk that another program keeps full. One that missed a vouch needs room for two tables.

**What to do.** Add space.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A replica finds damage on a full disk, and another program takes the room of [its ballast](damage-on-a-full-disk-hangs.md) at once. Its start waits, though its damaged files take half of the disk.
Three related cases have no test here. A start without ballast waits likewise, as at the upgrade from f7c2f21. A replica that [missed a vouch](vouch-stops-later-copies.md) needs room for two tables. A sync that fails for lack of room, as on NFS, ends the node.

**Cause.** It must write a new identity before it can rejoin, and may remove those files only after it has rejoined.

**Towards a fix.** Not tried: write the identity and the first frames into the ballast's own blocks. That would let it start, but not recover: a program that takes the ballast's room would also take that of the damaged files before the copy could.

**Expected to fail:** `open::full_disks::a_damaged_replica_starts_though_another_program_takes_the_room_of_its_ballast`.
