# A waiter holds a key in another shard

**What you would see.** A transaction that has been blocked twice keeps its keys in one shard while it waits in another. Their buyers wait too, for up to 2 s.

**What to do.** Send again after `busy`, as the clients do.

**Open. Found by** an independent check of the API. It costs up to two seconds, and no data is wrong.

**How it shows.** A transaction needs a seat and an order. It meets a holder at the seat, and then a slow one at the order. It keeps the seat while it waits, and a buyer who wants only that seat waits 1.6 s.

**Cause.** After its second block, an attempt takes its branches one by one (`Order::OneByOne` in `crates/coordinator/src/decision/leader/attempt.rs`). It then queues at a later shard with the earlier shards' keys held.
That is what lets it finish when two shards' keys are never free at once. It assumes that the wait is one commit long.

**Why it is open.** No fix has been tried. The attempt could be undone once it has queued for a few commits' time, and begin again with the blocked branch. But a deep queue on a busy key looks like a stuck holder to the
coordinator, so that could starve checkouts at the peak. It needs the shard to say whether its queue moves, and measurements under load.

**Test.** `testing/defects/waiter-holds-another-shards-key.py`.
