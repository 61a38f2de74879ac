# An open feed stays with a cluster that its client has left

**Found** by looking for [the Python client's mistake](python-stays-with-the-old-cluster.md) in the others. It came with `cbac83d8`, before which they learnt no addresses.

**How it shows.** A client is given one coordinator. That address passes to a restored cluster, while the rest of the old one runs on. The client's commits move, but a feed that was open at a learnt address
goes on telling of the old cluster's commits, and of none of the new one's. The script shows it for TypeScript. Go and Java did the same. Python polls, so it told of one more page at most.

**Promise.** ["If a given address turns out to be another cluster's, all learnt ones are dropped."](clients-outlive-their-coordinators.md)

**Cause.** A feed has a connection of its own, and asks `feedSource` again only when that fails. `learn` drops only the links.

**Fix.** A page from a cluster that the client has left is dropped, with its connection. The restored cluster then rejects the old cursor as expired, so the reader hears of the move. It costs one comparison for each page.

**Tests.** `sdk/conformance/test_moves.py`, and [`feed-stays-with-the-old-cluster.py`](../../testing/defects/feed-stays-with-the-old-cluster.py).
