# A disk that loses a frame and its seal can cost a commit

**What you would see.** If a disk loses its last two synced writes in a power cut, a vouch for it can lose a commit. If they left no trace, no flag warns of that, though as a rule the group then halts.

**What to do.** Bring the absent machine back instead, if you can.

**Open.** It is what remains of [erased-last-frame](erased-last-frame.md) and [torn-vouch-loses-commits](torn-vouch-loses-commits.md). An independent check showed it on real processes.

**How it shows.** In a power cut a disk loses its last two writes, and the only other replica with their commit stays away. A vouch then gives that commit up. It needs `--even-if-torn` if they left a trace, and no flag if they did not. Where syncs take 300 ms or more, one sync that lies is enough.

**Cause.** The disk has the bytes of one that never got those writes, or tore the first, and for that one the vouch must work. The same holds for any number of [seals](../sealed-frames.md).

**Tried.** Telling a tear from damage by its bytes [failed](damage-over-a-seal-passes-for-torn.md). So did [a seal far from its frame](#a-distant-seal).

**It is now noticed as a rule.** Some shard has logged [a tally](../tallies.md) that counts the commit, so the vouched group halts and denies nothing: `tallies::a_vouch_for_a_disk_that_has_lost_two_writes_denies_no_sale`.

**No rule brings the commit back.** Assume that a disk may lose any number of its last synced writes without a trace, that the only other replica with them stays away, and that no store has heard the outcome.
Then no node that is present has the commit, wherever its seals were.

**Expected to fail,** without tallies: `disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_frame_and_its_seal`.

**An independent review**, by argument alone, found that the cause assumes that only the disk is asked. From version 17 a shard's [tally](../tallies.md) halts the decision group, as in `tallies::a_vouch_for_a_disk_that_has_lost_two_writes_denies_no_sale`. For such a group the argument stands only if no shard with that tally answers. The expected failure runs at version 16, and should stage that at 17.

## A distant seal

[A prototype](two-lost-writes.patch) has frames take turns between the two halves of their segment, so that one spoilt stretch cannot take a frame and its seal. It adds no write and no sync.
Its test spoils each of the 2,048 stretches of up to 16 pages, in a log of 21 frames and 128 pages, and opens the log.

| seal | stretch reads as | harmless | a gap: the replica is rebuilt | a promise is gone, and the flag warns | a promise is gone in silence |
|---|---|--:|--:|--:|--:|
| next page | zeros | 1,728 | 200 | 0 | 120 |
| next page | garbage | 1,728 | 200 | 120 | 0 |
| other half | either | 1,608 | 440 | 0 | 0 |

A write of one page and its `fdatasync` were timed in Python, 1,000 times for each layout, in turn. The disk was shared and busy. In two rounds every median was 4.0 ms. In the third:

| layout | median |
|---|--:|
| next page | 253 µs |
| other half | 255 µs |
| next page, and a distant page with the frame's number | 277 µs |

**Not adopted.** It ends the silence, and costs no time, but:

- It saves no commit. The frame is still gone, and the replica now knows it. [Tallies](../tallies.md) already show that loss, as a rule.
- The live frames lie in two places, so more stretches hit one. Here 120 that had been harmless cost the replica. With another member away, its group would then wait for an operator.
- A start sets everything aside after a gap. So where a vouch lost the last commit, it would lose all that the remaining member lacks.
- The scrub, the search for a broken end, and the count of a file's room all assume frames in order. Each would need a second form, behind a cluster version.

The distant page with a number was only timed. It would make no new gaps, and save no commit either. It doubles the writes of every small frame, on the commit path, which a volume with a limit on operations would feel.
Neither helps in the expected failure, where every write since the sale is gone, wherever it lay.
