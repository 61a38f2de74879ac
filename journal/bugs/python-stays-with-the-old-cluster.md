# The Python client went on selling in a cluster that its address had left

**Found** on `4aec8128` by an independent check of the fixes to the clients. It came with `cbac83d8`: the clients of 76122f10 and 372662da pass the first case, and learn no addresses for the second.

**How it shows.** A client is given one coordinator, and has learnt the others. A restored cluster then takes over. Both clusters were without TLS.

- The given address passes to it, while the old cluster's other coordinators run on. A new client sells seat 1 to Ann in the restored cluster. The running one, with the same address, then **sells seat 1 to Bob** in the old cluster.
- Every address passes to it. The client moves, but once the given coordinator dies, a commit ends as unknown with "this node belongs to another cluster". A client made after the move is served.

**Promise.** ["If a given address turns out to be another cluster's, all learnt ones are dropped. Otherwise sales could go to two clusters."](clients-outlive-their-coordinators.md) Programs that worked with 372662da keep working.

**Causes.** Once the favourite is a learnt address, as after five polls of the feed, nothing asks the given one while the favourite answers promptly.
And `Expected-Cluster` is a default header of each `httpx.Client`. `learn` leaves the idle ones as they are, and `leaves_connection_fit` keeps a connection after its 503.

**Fix.** Before a send to a learnt address, `Lookout` asks each given one for its cluster, unless it did so under 0.2 s ago. That covers a call that fails over, and a given coordinator that has been removed.
Only a given address can change the client's cluster. A connection takes the present headers each time that it is used.

**Not chosen.** To begin each call at a given address. A frozen one would cost every call a second. A first version waited for every question, even to a silent address, which would have stalled calls once in 1.2 s.

**Cost.** While it calls learnt addresses, a client makes up to five more requests a second of each given one, and calls wait for the answers.
One that falls silent holds them up for 0.2 s and four round trips, or half their time if that is less. That happens once, and again after each idle second.

**Limit.** No client can tell a move from a failure until the given address answers. Until then, and up to the next question, it uses the old cluster. So stop the old cluster before a restored one sells.

**Other clients.** Go, TypeScript and Java keep a stream to each given address, so their commits and reads move. That was run for TypeScript, and read for the others. [Their open feeds do not](feed-stays-with-the-old-cluster.md).
Rust is given a cluster file, with every coordinator, so it has no one address to follow. By reading, it sends no `Expected-Cluster`, even to coordinators that were added later. What it does if one of those passes to another cluster was not tried.

**Tests.** `tests/test_client_moves.py`. The script is [`python-stays-with-the-old-cluster.py`](../../testing/defects/python-stays-with-the-old-cluster.py).
