# Overload

**Problem.** Offered twice the peak, the untuned `medium` cluster committed 19,000 a second. Tens of
thousands of attempts were out at the shards, votes took over a second, attempts timed out and
started again, and the work done on them was wasted.

**Options.**

1. *A fixed bound on transactions in flight,* which it had: 20,000 for each group. Any bound large
   enough to ride out an election is far too large for a standing overload.
2. *A fixed window of attempts, a queue behind it, and shedding by the queue's age.* Stores stayed
   responsive, but on `small` a transaction still took 2.4 s at the median inside the coordinator.
   Whenever the queue emptied, 40 ms of arrivals got in, and with clients asking again that was a
   second's work.
3. *A window of what gets decided in 120 ms, a queue as long as the window (ten times that in the first
   1.5 s), and clients that send little more than is being answered.* The median fell to 0.2 s, and the
   coordinators' CPU from 4.6 cores to 1.9. This is what is there.

Options 2 and 3 were one run each, at 120,000 and 150,000 a second offered, on a host that was taking
back a fifth to a quarter of the CPU.

An attempt that waits for an absent shard or a contended key takes no place in the window, or one of
those would shut everybody out.

**Still wrong.** With option 3, 29,000 to 38,000 a second were bought within the buyers' patience,
against 65,000 in the first second, and the waits had not recovered 12 s after the overload ended.
Buyers ask again every second for ten, so the backlog outlives its cause, and it is served no later
than newcomers. Preferring fresh ids is the next thing to try. On one machine the generator's own
asking also takes the cores that the cluster needs.

**Wrong guess.** We expected turning a request away to be nearly free. Its decoding and planning come
first, and had the API threads saturated.
