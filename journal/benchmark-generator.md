# The generator keeps a record, and the audit needs nothing else

**Problem.** The generator shares a machine with up to 162 servers, must offer hundreds of thousands
of checkouts a second on time, and must afterwards say of every id what the stores should hold.

**Lanes share the arrivals, not the slots.** Giving each thread some slots would need no locks, but
a workload may send nearly every buyer to one slot, and one thread would then do all the work. So
each lane draws a thinner Poisson process over all slots, and they share the book: a lock for each
block, one atomic for a counter. A buyer is a task that reads top to bottom as the format describes
it. The number of streams of arrivals follows from the workload alone, so a seed means the same everywhere.

Several *processes* do split by slot, because a book cannot be shared between machines and a split
book would change the contention. The price is that one very hot slot stays in one process.

**Ids and payloads are computed, not stored.** An id is made from its request's lane, number and send
time, and a payload from the seed and the same place. Nothing is ever looked up by id, and a request
costs one small record in a file. Every wait is kept too, which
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

## Keeping time when seat maps are large

On `doors-open.toml` the generator was 560 ms late. It had four lanes, because it counted a read as one checkout and left
retries out. But once that sale has sold out, every buyer tries twice, and every read returns 300 seats.

| CPU in the generator and its client | before | after |
|---|--:|--:|
| a seat map of 300 seats | 93, 92, 84 µs | 59, 57, 57 µs |
| a checkout of `peak.toml` | 19.8, 20.3, 21.4 µs | 19.0, 20.7, 21.5 µs |

Both generators ran at the same time, with one lane each, against nodes of `b30e4a1`, on a machine with a load average near 90. So the
figures are high, and only the comparison counts.

- **A page is decoded straight into the model's items** (`crates/proto/src/page.rs`). Generated code built two messages for each
  seat, and they were then converted. The servers encode with the same type. The check that every owner is whole counts in a hash table,
  where it used to sort.
- **Lanes follow the work.** At the old costs each of the four lanes needed more than a whole core. A seat map now counts as one
  checkout for each 150 seats, besides its own, and retries count where the stock is not replaced, which gives that workload eight lanes.
  Lanes take turns at the same streams of arrivals, so every visitor comes at the same time, with the same draws, as before.
- **A refused read no longer captures a backtrace.** With `RUST_BACKTRACE` set, each one walked its stack under a lock that all lanes share.

**A checkout did not get cheaper.** We expected a fifth from a smaller task (1.5 KB, from over 2), the system's `pow`, and a
payload made with vector instructions, and can measure nothing. The profile is flat: 28% is the kernel, mostly waking threads, and
most of the rest is cache misses, with no function above 5%. Fewer wake-ups would cost every buyer time.

**A waiting buyer is not free either.** Asking again each second costs about 4 µs, nearly all cache misses, so a million waiting
buyers take four cores: that was about half of the generator's time in a profile under overload. When a cluster has collapsed the generator is late as well, and the report shows both.

## An audit in bounded memory

Twenty minutes at peak are over 100 million requests. With the whole record in memory, and two sorted indexes of it, that would
have taken about 15 GB, by arithmetic.

- **The record goes to files as it is made.** A request is logged when the last visitor that could hear about it has left, so
  nothing is ever changed afterwards. Another thread does the writing.
- **The audit files it twice, by buyer and by section**, in buckets of two million. A refund has its purchase's buyer and section, so
  each bucket can be checked alone, by the same rules as before. Outcomes are checked in the order of sending, which is how they are stored.
- **An event's account fits no bucket**: the most popular gets a sixth of all payments. Its entries are compared by their count,
  their total and the sum of their 128-bit hashes, page by page. The same payments are compared one by one on the buyers' side,
  which is where a report of a fault gets its detail.
- **Waits are filed by time**, and merged as counts for each microsecond, so the quantiles are still exact.

Measured once, on a machine with a load average near 100: 10.2 million ids were audited in 207 s, and again in 174 s. The generator had 170
to 530 MB resident meanwhile, sampled every ten seconds, against 880 MB during the load. Four fifths of the time went to asking two decision groups for each id's
outcome. On `brambleway` that step took 12 to 14 s in a run of 3.5 million ids. No run of 100 million has been made.

What still grows is the history of a single buyer, block or counter, which is read whole. Twenty minutes of `last-tickets.toml` would
put most of its requests in one bucket.
