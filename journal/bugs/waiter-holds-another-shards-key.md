# A waiter held a key in another shard

**How it showed.** A transaction needed a seat and an order. It met a holder at the seat, and then a slow one at the order. It kept the seat while it waited, and a buyer who wanted only that seat waited 1.6 s.
No data was wrong. An independent check of the API found it.

**Cause.** After its second block, an attempt takes its branches one by one (`Order::OneByOne` in `crates/coordinator/src/decision/leader/attempt.rs`). It then queues at a later shard with the earlier shards' keys held.
That is what lets it finish when two shards' keys are never free at once. It assumed that the wait is one commit long.

**Fix.** Such an attempt repeats its request after 200 ms. If the key has not changed hands for that long, the shard says so, and the attempt is undone. The next one waits at that shard first, and holds nothing.
The shard's answer needs cluster version 18.

**Why not a timeout alone.** A deep queue on a busy key looks like a stuck holder to the coordinator, which would then send checkouts to the back of it again and again. Only the shard sees whether it moves.

**What remains.** The keys are still held for those 200 ms, and for as long as the queue moves. The patience doubles each time, so that the attempt finishes where every commit is slow.

**Tests.** `starvation::one_that_was_blocked_twice_gives_up_its_seat_while_its_order_stays_held`, and `testing/defects/waiter-holds-another-shards-key.py`.
