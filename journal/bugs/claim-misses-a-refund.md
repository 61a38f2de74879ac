# A claim passed over seats that were just refunded

**How it showed.** A refund was acknowledged, and a claim that was sent at once got the next best seats. [An independent test](../runs/breaking-claims.md) saw it in 18 of 1,500 tries, with two decision groups and no fault.
A lapsed hold, a new row, and a write that left a free seat as it was could be missed in the same way.

**Causes.**

1. A caller may hear `committed` before the shard has the finish. Until then the seats have an intent, and a pick preferred any open run to a better one that was undecided. The model missed it, because its lone buyer began only once every finish had arrived.
2. A pick was not tied to the term of the leader that made it. A deposed leader, which had not seen the refund, could suggest the seats, and its successor vote for them. That took an attempt in which another shard went first. It was found by reading.

**Fix.** Seats that an intent would free count as open. The pick that takes such a run marks it, and waits in the key's queue, holding nothing. The next pick takes the next best run at once.
If the intent aborts, the pick chooses again, and passes over intents that arrived after it did. And an attempt begins again if the leader that picked for it has been replaced. No message or record changed.

| option | why not |
|---|---|
| Every pick waits for the earlier intents that free seats | A block with many lapsing holds always has one, so every buyer would wait. One refund in doubt would stop the whole block. |
| Suggest the run at once, and let the bound puts wait | Branches that go together may not queue, so each lapse would cost a restart. And a stream of refunds that abort would starve a lone buyer. |
| Say in the reference that such seats may be missed | It would weaken the promise. |

**Cost.** While a refund is in doubt, the one claim that is given its seats waits, and gets `busy` after two seconds. So a lone buyer is not served in that block, where he used to get worse seats. Its reads wait too.

**The first fix left a case.** It also passed over a *free* seat whose later intent would leave it free, as when stock is loaded again. [An independent test](../runs/a-last-look-claims-sql-and-traces.md) saw that in 10 of 9,262 claims.
Such a seat is free however the intent ends, so it is now suggested at once, and the bound puts wait for it as any others do.

**What remains.** A claim can pass over the seats of a rival whose *abort* has been acknowledged, until the shard has heard of it. To the shard that is a sale like any other, and waiting for those would sell one run for each commit's time. The reference says so.

**Tests.** `testing/models/claims.py`, with two more weakened rules. Six scripts in the simulator's `claims`, from `a_claim_gets_the_seats_of_a_commit_that_the_shard_has_not_heard_of` on, and five planted mistakes. `tests/test_claims.py` has real processes, but depends on timing: it passed once with the old rule.
