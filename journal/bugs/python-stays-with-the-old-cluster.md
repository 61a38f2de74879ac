# The Python client went on selling in a cluster that its address had left

**Found** on `4aec8128` by an independent check of the fixes to the clients. It came with `cbac83d8`: the clients of 76122f10 and 372662da pass the first case, and learn no addresses for the second.

**How it shows.** A client is given one coordinator, and has learnt the others. A restored cluster then takes over. Both clusters were without TLS.

- The given address passes to it, while the old cluster's other coordinators run on. A new client sells seat 1 to Ann in the restored cluster. The running one, with the same address, then **sells seat 1 to Bob** in the old cluster.
- Every address passes to it. The client moves, but once the given coordinator dies, a commit ends as unknown with "this node belongs to another cluster". A client made after the move is served.

**Promise.** ["If a given address turns out to be another cluster's, all learnt ones are dropped. Otherwise sales could go to two clusters."](clients-outlive-their-coordinators.md) Programs that worked with 372662da keep working.

**Causes.** Once the favourite is a learnt address, as after five polls of the feed, nothing asks the given one while the favourite answers promptly.
And `Expected-Cluster` is a default header of each `httpx.Client`. `learn` leaves the idle ones as they are, and `leaves_connection_fit` keeps a connection after its 503.

**First fix.** Before a send to a learnt address, `Lookout` asks each given one for its cluster, unless it did so under 0.2 s ago. That covers a call that fails over, and a given coordinator that has been removed.
Only a given address can change the client's cluster. A connection takes the present headers each time that it is used.

**Not chosen.** To begin each call at a given address. A frozen one would cost every call a second. A first version waited for every question, even to a silent address, which would have stalled calls once in 1.2 s.

**Cost.** While it calls learnt addresses, a client makes up to five more requests a second of each given one, and calls wait for the answers.
One that falls silent holds them up for 0.2 s and four round trips, or half their time if that is less. That happens once, and again after each idle second.

**That was not enough.** No client can tell a move from a failure until the given address answers. Until then Python, Go, TypeScript and Java all sold in the old cluster, where 372662da's clients had sold nothing.

**Second fix.** Learnt addresses were added so that a client outlasts the *removal* of its coordinators. To use them when a given one is merely down was never promised, and is what did the harm.
So they now stand by, and get no call, while the cluster lists every given address. They are only asked for the list, which is how a client hears that a dead coordinator has been removed.

**Its cost.** A client that is given one coordinator stops while that is down, as with 372662da. A commit whose leader is on an added coordinator takes one more hop.

**Where it ends.** Once a given coordinator has been removed, its successors count as given. If the remaining given ones then fall silent, the client sells through the successors, since "any one may be down" is promised and it sees the same bytes either way.
That is the case of a client which still has an address of the old cluster, and the manual says to stop that cluster. An address that the cluster never listed counts as removed, as it must for a program that is restarted with old settings.

**Other clients.** Go, TypeScript and Java keep a stream to each given address, so their commits and reads move. [Their open feeds did not](feed-stays-with-the-old-cluster.md).
Rust knows every coordinator from the start, so it has no one address to follow. Without TLS it sold in whichever cluster had an address, so in both. It now sends `Expected-Cluster`, and stays with its own.
Our first version computed the name from the file, and so a client made by `connect`, which is sent a trimmed file, was turned away by its own cluster. `Describe` now tells the name.

**Tests.** `sdk/conformance/test_moves.py`, which all five failed, and `tests/test_client_moves.py`. The script is [`python-stays-with-the-old-cluster.py`](../../testing/defects/python-stays-with-the-old-cluster.py).
