# The generator keeps a record, and the audit needs nothing else

**Problem.** The generator shares a machine with up to 162 servers, must offer hundreds of thousands
of checkouts a second on time, and must afterwards say of every id what the stores should hold.

**Lanes share the arrivals, not the slots.** Giving each thread some slots would need no locks, but
a workload may send nearly every buyer to one slot, and one thread would then do all the work. So
each lane draws a thinner Poisson process over all slots, and they share the book: a lock for each
block, one atomic for a counter. A buyer is a task that reads top to bottom as the format describes
it. The number of lanes follows from the workload alone, so a seed means the same everywhere.

Several *processes* do split by slot, because a book cannot be shared between machines and a split
book would change the contention. The price is that one very hot slot stays in one process.

**Ids and payloads are computed, not stored.** An id is made from its record's lane, index and send
time, and a payload from the seed and the same place. Nothing is ever looked up by id, and a request
costs one fixed-size record in a log that grows in pieces. Every wait is kept too (16 bytes), which
was simpler than histograms for each class, second and part, and makes the quantiles exact.

**One model for rules 3, 4 and 5.** A seat, a counter and a buyer's money are all a stock that
purchases take from and refunds return to. `audit/stock.rs` checks the peak twice, by commit
timestamp and by the generator's clock, so the audit does not depend on the system's own numbering.

**What the audit reads.** Every id's outcome and every balance; the whole history and all orders of
each account that any request named; every block and counter that any request named. It does not
scan the histories of accounts that nobody named, which would triple its reads: their balances and
the events' complete histories leave no room for a stray payment, though a stray order there would
go unseen.

**A give-up is `f64::MAX` in the JSON.** `null` already means that nobody waited, and `1e999` is
refused by some parsers. It counts among both winners and losers, since it might have been either.

**Measured**, one run each, on a 32-core virtual machine with a load average of 45 to 170 from
other work, so these are upper bounds. With 162 nodes, 30 million accounts loaded in 90 s and one
audit of 1.45 million ids took 30-35 s, 26 s of it for the balances. In a profile of a smaller load
the busiest threads were the ledger's leaders.

Against stand-in coordinators that answer at once, and at raised priority, the generator offered
300,000 checkouts a second from 6.1 cores and 660 MB, but was 356 ms late at the 99th percentile.
At normal priority on that machine it fell more than ten seconds behind. Whether it is on time at
that rate on a quiet machine has not been measured.

**A wrong guess:** that asking a coordinator for the cluster's status would do for the report. Under
overload it reported every store as silent, just when the figures mattered. Nodes are asked directly.
