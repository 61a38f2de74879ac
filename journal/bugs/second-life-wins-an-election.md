# A resumed leader was elected again on the entries of its second life

**How it showed.** In the simulator's `limits` seed 210516496213, a replica with a sound disk gave up its log. That run lost nothing, but a script of the same history lost an acknowledged sale:

1. A leader replicates a sale to one follower and acknowledges it. The follower has yet to hear that it is replicated, and the third replica lacks it.
2. The leader is resumed from a snapshot of its memory, taken before the sale. It logs other entries at the same positions, which reach nobody.
3. It finds out that it has gone back, or loses power, and asks the others how far the group got.
4. Its own log is the longest, so it has reached its floor. The third replica elects it, and the follower with the sale gives up its log.

**Cause.** A floor is a term and an index, and in one term the longer log wins. The checksum of the follower's last entry was in its answer, but was compared only by a replica that still led.

**Fix** (`crates/replica/src/rollback/forks.rs`). A leader's tag now names its seat. A replica that sees another's last entry differ from one that it wrote itself, and does not know to be replicated, has had two lives in that term.
A rejoining replica hears from a member of every quorum, so it sees that, or else gets a floor beyond its own log.

- If so many others lack everything of its present life that none of it can have been acknowledged, it sets its files aside and is rebuilt.
- If that is not certain, it keeps its log, but neither counts as sound nor stands for election, unless another replica has the contradicted entry too. The others can compare their own logs.

**Tests.** In `resumed.rs`: `a_resumed_leader_is_not_elected_on_the_entries_of_its_second_life`, `nor_if_the_third_has_an_entry_that_may_be_of_either_life`, and the other way round. The seed is kept. The planted bug is `second-life-is-kept`.

**Cost.** Four of the tag's 32 bits, within format 11. A replica that is rebuilt counts as an empty disk until it has its copy. In the uncertain case the group waits until the others can elect one of themselves.
That [may need an operator](resumed-leader-leaves-no-leader.md), if one of them has rebooted or has an entry of the second life, and `status` shows only that it is catching up. Nothing of this can happen unless a leader's memory has gone back.

**What failed, and who tried to break it.** The first fix always gave up the log. An independent check tried 180 histories in which the second life's entry was the acknowledged one. That fix lost it, or stopped the group, in 20 of the first 36.
The check wrote the first rule above, and lost no outcome in 288 histories with the final fix. Groups of five were only reasoned through.

A later change of timing showed a gap. Once the other replica was elected, its log ended in a new entry, so the contradiction vanished, and the former leader counted as sound until the first append came. It now remembers the entry that differed.

**What remains** belongs to [unseen-snapshot](unseen-snapshot.md). If the contradicted entry has reached another replica, that one holds it in good faith. Nobody can then tell which of the two histories was acknowledged, and the longer wins.
