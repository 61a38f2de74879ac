# An overtaken pong hid a cut

**Found by** seed 265767299188 of the story `cold`, when [another fix](restored-group-calls-a-sale-aborted.md) shifted its timing.

**How it showed.** A shard's leader could not hear the decision leader, and stayed for five seconds. The first commit was 0.1 s late.

**Cause.** A pong that had been 1.5 s on its way counted as fresh, so the evidence began again. The decision leader moved first, to a node with a hung disk, and then once more.

**Fix.** A pong is ignored if a later ping has been answered. It costs nothing.

**Test.** `prober::tests::a_pong_that_has_been_overtaken_shows_nothing`.
