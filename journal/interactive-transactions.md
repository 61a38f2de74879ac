# Interactive transactions keep nothing on the servers

This was part of the starting design. It is argued here, and was not measured against the alternatives.

**Problem.** A buyer reads a seat map, thinks, and commits only if what was read still holds. Thousands do so on one
block, and many walk away.

**Options.**

- *Read locks, held from the read to the commit.* One slow buyer then holds up a hot section, and every lock needs a
  lease, an owner and a story for failover.
- *Servers remember each open transaction's reads*, as serializable snapshot isolation does. That is state for each
  reader, which must survive a change of leader or abort them all.
- *The client brings its reads and their snapshot with the commit.* Chosen. Each shard checks them again, ranges
  included, and holds them only from its vote to the finish, like any other claim.

**What it buys.** An interactive commit is an ordinary one, with one path for ids, resends and recovery. Walking away costs
nothing, and any coordinator can take the next request.

**The price.** A conflict is found only at the commit, so a read at an old snapshot says whether it is `stale` already. The
reads are done twice. And a buyer who conflicts must read again: at peak, it is they who
[set the p99 of the refused](runs/benchmarks.md#peak-full-size).
