# A claim passes over seats that were just refunded

**What you would see.** A refund is acknowledged, and a claim that is sent at once gets the next best seats. They are free, adjacent and of the right class. If there are no others, the claim waits for the refunded ones.

**What to do.** Where that matters, read the partition between the two. A read waits until the shard has applied the refund.

**Open.** [An independent test](../runs/breaking-claims.md) saw it in 18 of 1,500 tries, with two decision groups and no fault.

**Cause, from reading.** A caller may hear `committed` before the shard has the finish. Until then the seats have an intent, and a pick prefers any open run to a better one that is undecided.

**Towards a fix.** A pick could wait for an earlier intent that would free a better run. Its cost to a busy block with many lapsing holds has to be measured.

**Expected to fail:** `test_a_lone_claim_gets_the_seats_whose_refund_was_acknowledged`, in `tests/test_open_bugs.py`.
