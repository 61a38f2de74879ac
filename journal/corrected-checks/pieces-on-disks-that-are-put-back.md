# Pieces on disks that are put back

**What changed.** `testing/sim/src/cluster/parcels.rs` no longer records the pieces of a new process that runs on a harmed disk, until that is sound.

**Why the check was wrong.** Some stories end by taking seven disks away, starting those members on empty ones, and putting the originals back.
The check then counted the originals as good, but went by what the empty stand-ins had. So it failed `--seed 12824830215460 --story limits` with no piece lost, just before parcels were switched on.

**Is it as strict?** A harmed member counts only once it is sound, and from then on its pieces are recorded as before. A disk that is put back counts with the pieces that it last had.

It has had no review yet.
