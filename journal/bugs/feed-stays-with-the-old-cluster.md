# An open feed stays with a cluster that its client has left

**This is open.** It was found by looking for [the Python client's mistake](python-stays-with-the-old-cluster.md) in the others. It came with `cbac83d8`, before which they learnt no addresses.

**How it shows.** A client is given one coordinator. That address passes to a restored cluster, while the rest of the old one runs on. The client's commits move, but a feed that was open at a learnt address
goes on telling of the old cluster's commits, and of none of the new one's. The script shows it for TypeScript. By reading, Go and Java do the same. Python polls, so its feed moves.

**Promise.** ["If a given address turns out to be another cluster's, all learnt ones are dropped."](clients-outlive-their-coordinators.md)

**Cause.** A feed has a connection of its own, and asks `feedSource` again only when that fails. `learn` drops only the links.

**Towards a fix.** End a feed's connection when its link is dropped. Its cursor is the old cluster's, so the reader may need an error instead of a silent move. No fix has been tried.

**Script:** [`feed-stays-with-the-old-cluster.py`](../../testing/defects/feed-stays-with-the-old-cluster.py).
