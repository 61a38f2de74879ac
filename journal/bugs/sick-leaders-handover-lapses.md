# A sick leader's handover can lapse

**What you would see.** A shard serves nobody for over half a second while it changes leader, and then goes on by itself. On links of 10 Mbit/s a lapse has cost three seconds.
No commit is lost. Send the requests again under the same ids, as the clients do.

**Open.** It takes a commit of megabytes that the followers have yet to get, links that need over half a second for it, and a leader that does not wait for its heir:

- it adds over 150 ms to a transaction, or has a stalled or full disk;
- it is outdone, and has slow round trips or misses some other leader;
- or it has waited for 10 s.

**Cause.** The leader bids farewell, and Raft gives the handover up after 500 ms. An election follows, and the winner may have to fetch the commit from its feed.

**Why it is left.** [A leader that serves well enough waits](../a-shards-long-waits.md#a-bug-that-this-brought-out). For one this sick, waiting could be the longer outage, and it has no measure of
how quickly a large entry is crossing until the whole has arrived. The offsets in the follower's requests for pieces would give it one.

**Test.** `handover::nor_does_one_that_is_far_shorter_of_cpu`, an expected failure. The other conditions have no script.
