# An independent check of the later changes

By a reviewer who wrote none of them. None can hide a lost, torn or misordered commit.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| `8af089f` a leader that stops on damage just before the deadline | Yes: that is a new fault. Replayed, seed 409379 has one 20 ms before it | **No**; tightened. Only a leader was due five seconds after the stop. Outcomes, keys and a commit had five more from the end of the first demand |
| `79c37f6` a key first taken after the deadline has until 10 s | Yes: it was held to another key's clock | Yes. That is less than its own five seconds |
| `be44196` `copying` is accepted on an unharmed disk; two plants moved | Yes: it is now a normal state | Yes. A harmed disk still counts until it has a table, and every replica must end sound |
| `6e20550`, `9bda502` the hollow leader's script | Yes: it no longer caught its plant | **Nearly.** It now checks that the commit did stay in its feed |
| `8fbff1d` stories retold | Yes: a check no longer survives its leader | **Nearly.** The story of that check looked at neither outcome. Both are now demanded |
| `8223151` bounded feeds, and stories of losses | Only additions | **Nearly.** A bound of 64 KiB was tested against 1 MiB, and is now against 192 KiB |
| `a642acd` four plants replaced | Yes: they broke code that is gone | Yes. Each has a successor |
| `06abb22` three stories made to bite | Yes | **Nearly.** The repeated stage request had lost its check that the commit was logged, and has it again. `unbounded-feed` rightly moved: with it planted, the growth test had not ended after four minutes |
| `ac96eb0` real processes wait for the shards to log | Yes: equal replicas could all lack the last commits | Yes, and stricter |

No known seed reaches the tighter demand: 20,000 passed without one. It was tried in a scratch copy that
crashed a shard's leader a millisecond before the deadline, and was met all 557 times. (Three of those 500
seeds failed before reaching it, apparently because the scratch copy had stopped watching the keys.)

**Compression weakened three tests without touching them**, since their large values were one word
repeated. The chaos run's ballast and the story of the feeds' size now use noise, and pass.
`crates/cli/tests/cluster/large.rs` does not yet, so its snapshot is small. With noise it failed in two
runs of ten. In the one that was examined, its 3.6 MB commits outran the shard before any fault, and one
was refused as busy.

It also showed a bug. The script for cold damage began to fail, and was right: a repaired replica removed
its damaged files without syncing the directory, and had relied on its next segment to do that.
