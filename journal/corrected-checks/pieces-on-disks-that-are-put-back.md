# Pieces on disks that are put back

**What changed.** `testing/sim/src/cluster/parcels.rs` no longer records the pieces of a new process that runs on a harmed disk, until that is sound.

**Why the check was wrong.** Some stories end by taking seven disks away, starting those members on empty ones, and putting the originals back.
The check then counted the originals as good, but went by what the empty stand-ins had. So it failed `--seed 12824830215460 --story limits` with no piece lost, just before parcels were switched on.

**Is it as strict?** A harmed member counts only once it is sound, and from then on its pieces are recorded as before. A disk that is put back counts with the pieces that it last had.

**Review.** Somebody who wrote none of it has read it, and agrees. A stand-in that is harmed and unsound was never counted as good, so only its record is dropped. Its first sound turn replaces the record, and is checked in that same call.
A disk that is put back has a new process, whose first turn records what it really has. The one case that passes unseen is a disk that is put back with fewer pieces than it last had, for as long as it is not started.
