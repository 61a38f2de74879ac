# A replica of an overruled era refused its leader for ever

**What happened.** In seed 5095359353810 of the story `archive`, on `c1ec7ad7`, a shard was [refounded](../refounding.md) twice. The first founder replicated its entry, number 29, to a replica
that had been emptied. The second founder was the original leader, which had missed that era and had unreplicated entries of term 1 at 29 and 30. Its log met the feeds, so it was a lawful founder.
The others should have set their files aside. They called themselves sound and refused its appends, and the shard never served again.

**Why.** Two checks show a replica that it has been overruled, and both missed this. The outlines compare only what each side knows to be replicated, and the founder could replicate nothing.
The check of an append looked only for a leader's entry of a *later* term than the replicated one. Here it was of an earlier term.

**What it could cost.** Time, as far as we can see. The founder's log reached the start of every feed. A replica that refused it applied none of its entries. It did answer an append with its own
replicated index, which the founder took for an acknowledgment. But that index was below the founder's entry, or the old check would have fired, so it made nothing count as replicated.

**Fix.** Any entry of the present leader's that differs from a replicated one counts, in term or in checksum (`contradicts`, in `crates/replica/src/rollback/forks.rs`). That also covers a leader that an operator has vouched for.
No rule has changed. The model copies a log in one step, so it could not show this.

**Test.** `refounding::a_replica_gives_up_a_whole_era_for_a_later_founder_that_never_had_it`, and the planted bug `overruled-era-is-kept`.
