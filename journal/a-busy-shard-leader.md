# A busy shard's leader

**The problem.** One thread limited two goals. 30,000 claims a second on one block had a p99 of 132 to 288 ms, against 50.
And 500,000 checkouts a second need 135,000 legs from the hottest payee's shard, at 5 µs each at most.
