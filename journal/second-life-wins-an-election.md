# A resumed leader was elected again on the entries of its second life

**How it showed.** In the simulator's `limits` seed 210516496213, a replica with a sound disk gave up its log. That run lost nothing, but a script of the same history lost an acknowledged sale:

1. A leader replicates a sale to one follower and acknowledges it. The follower has yet to hear that it is replicated, and the third replica lacks it.
2. The leader is resumed from a snapshot of its memory, taken before the sale. It logs other entries at the same positions, which reach nobody.
3. It finds out that it has gone back, or loses power, and asks the others how far the group got.
4. Its own log is the longest, so it has reached its floor. The third replica elects it, and the follower with the sale gives up its log.

**Cause.** A floor is a term and an index, and in one term the longer log wins. The checksum of the follower's last entry was in its answer, but was compared only by a replica that still led.

**Fix** (`crates/replica/src/forks.rs`). A leader's tag now names its seat. A replica that sees another's last entry differ from one that it wrote itself, and does not know to be replicated, has had two lives in that term.
It sets its files aside and is rebuilt, and so can help to elect only a log that reaches the others' floor. A rejoining replica hears from a member of every quorum, so it sees the difference, or else gets a floor beyond its own log.

**Tests.** `resumed::a_resumed_leader_is_not_elected_on_the_entries_of_its_second_life`, and the seed. The planted bug is `second-life-is-kept`.

**Cost.** Four of the tag's 32 bits, within format 11. Such a replica now needs a copy of the table, and counts as an empty disk until it has one.

**What remains** belongs to [unseen-snapshot](unseen-snapshot.md). If the second life's entries reach another replica, that one holds them in good faith. Nobody can then tell which of the two histories was acknowledged, and the longer wins.
