# A disk that loses a frame and its seal can cost a commit

**Open.** It is what remains of [erased-last-frame](erased-last-frame.md) and [torn-vouch-loses-commits](torn-vouch-loses-commits.md). An independent check showed it on real processes.

**How it shows.** In a power cut a disk loses its last two writes, and the only other replica with their commit stays away. A vouch then gives that commit up. It needs `--even-if-torn` if they left a trace, and no flag if they did not. Where syncs take 300 ms or more, one sync that lies is enough.

**Cause.** The disk has the bytes of one that never got those writes, or tore the first, and for that one the vouch must work. The same holds for any number of [seals](../sealed-frames.md).

**Tried.** Telling a tear from damage by its bytes [failed](damage-over-a-seal-passes-for-torn.md). Not tried: a seal far from its frame, so that one spoilt stretch cannot take both.

**It is now noticed as a rule.** Some shard has logged [a tally](../tallies.md) that counts the commit, so the vouched group halts and denies nothing: `tallies::a_vouch_for_a_disk_that_has_lost_two_writes_denies_no_sale`.

**No rule brings the commit back.** Assume that a disk may lose any number of its last synced writes without a trace, that the only other replica with them stays away, and that no store has heard the outcome.
Then no node that is present has the commit, wherever its seals were.

**Expected to fail,** without tallies: `disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_frame_and_its_seal`.

**An independent review**, by argument alone, found that the cause assumes that only the disk is asked. From version 17 a shard's [tally](../tallies.md) halts the decision group, as in `tallies::a_vouch_for_a_disk_that_has_lost_two_writes_denies_no_sale`. For such a group the argument stands only if no shard with that tally answers. The expected failure runs at version 16, and should stage that at 17. The distant seal is still left to try.
It has not been built. It would help only against one spoilt stretch, and not in the expected failure, where every write since the sale is gone, wherever it lay.
