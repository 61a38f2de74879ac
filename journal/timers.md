# Timers that a store node cannot forge

A timer is a row in a shard, set and cancelled under the ordinary locks. Firing is an ordinary transaction that removes that row, so
"at most once" and "never after a cancellation" need no new protocol. The shard offers what is due, and a coordinator runs it.

But a store node is trusted only with its own shard, and a timer moves money in others. Who says that an offer is real?

| Option | Why not |
|---|---|
| Keep timers in the decision groups | Their state is in memory, and would grow with the number of open carts |
| Check the offer against the setter's digest | Outcomes expire after a day, so a longer timer would need renewing |
| Sign it with a secret, and derive the firing's id from it | A restored cluster has new keys. And once the derived id expires, nothing remembers that it fired |
| **Pledges** | Chosen |

The transaction that sets a timer also writes a *pledge*, a hash of the whole timer, in each partition that it will touch. Firing must remove each
pledge. So every shard that is affected has agreed beforehand to exactly these operations and this deadline, once. Pledges are rows, so they move with
a split, and need no secret and no memory of ids. The price is a small row in each such partition, and a batched transaction that clears them after a cancellation.
Pledges alone [let a shard hide a cancellation](bugs/lying-store-fires-a-cancelled-timer.md), so each timer also has a registrar in a second shard.

**A revoked token's timers still fire.** Tokens are replaced as a routine, and dropping their timers would leave every open cart with its seats and its money for good.
A timer is half of a commit that was allowed when it was made, and revocation undoes no commit. The price: a thief can leave a timer behind, which has to be found in the feed and cancelled.
A timer now [fails once its whole application has lost the right](bugs/revoked-tokens-timers-fire.md), or [its token is declared stolen](bugs/stolen-tokens-timers-fire.md).

**Never early.** A coordinator fires only once a majority of clocks have *said* a date past the deadline. Running their readings on by its own
monotonic clock would be more punctual, but that clock can leap. Clocks are exchanged four times a second, which is most of a timer's usual lateness.
The shard reads no wall clock, and a due timer stays visible until its firing commits.

`testing/carts.py` opens a million carts, kills leaders while half of them lapse, and audits each. On twelve cores, with 10,000 lapses a second and four
leaders killed, every cart was wholly bought or wholly undone. Half of the lapses were under 0.2 s late, 99% under 0.34 s, and the worst 2.1 s.
With each leader frozen for three seconds before its kill, 99% of the lapses around those faults were under 0.51 s late, and the worst 0.8 s.

**Beside a sale.** With `--beside 'workloads/peak.toml --accounts 1000000 --rate-scale 0.25 --time-scale 1.8'`, the same twelve cores also sold 20,000 a second. In one run of each build, a million carts were open together,
each ended wholly bought or wholly undone, none was early, and no buyer gave up. **The aim of 99% within a second was missed**, with registrars and without.

| lateness in ms: median, p99, worst | `554a5edd` | `d786d35b` |
|---|---|---|
| Calm, which begins 5 s after a kill | 242, 1,572, 3,749 | 223, 3,924, 4,454 |
| Around the kills | 250, 927, 1,898 | 252, 3,121, 6,879 |

[The cause was a full shard](late-lapses.md). That page also has the runs beside the full peak, which meet the aim.

## What a plain checkout pays

`perf record --call-graph dwarf` took 23,736 samples of the servers in 10 s of `workloads/peak.toml --shape medium --secure --rate-scale 0.4`, on eight cores. That sale has no timer, currency or prefix. It was profiled once.

| in, or called from | samples | share |
|---|--:|--:|
| Offers, firing and sealing | 11 | 0.05% |
| Currencies | 3 | 0.01% |
| The dates of commits | 7 | 0.03% |
| All checks of permissions, which f7c2f21 had too, by store | 42 | 0.18% |
| The whole bodies of the functions into which the other tests are inlined: planning, the caller's, the ledger's `prepare`, and the wrapper of the stores | 113 | 0.48% |

So it is under 0.8% of the CPU time, and most of that was there before. These bytes are counted from the encodings, and were not measured:
timers, currencies and prefixes add none. An entry's time adds none, since the catalog logs [one mark a second](dates.md) for the whole cluster.
An entry's application adds none without tokens. With them it adds 8 bytes to each of a checkout's two entries, and up to 10 to each of its two legs in the decision log.
Over five coordinators' logs, and three replicas' logs and tables, that is about 200 bytes before compression, beside 6,600 written. They are the same bytes in every checkout.

## What a timer leaves behind

**Pledges, after a restore.** A restore marks a timer as failed if its cart was paid for after the instant. It builds each shard by itself, and so left the pledges in the others, where a lying store could redeem them.
It now moves the timer to the front of the schedule, as a cancellation does, and the new cluster clears it in the usual way. A cluster that an earlier build restored keeps those rows: the timer's operations, which said where they are, have gone.

**The registrar's row stays**, at about 50 bytes for each name. It is the only honest record that a timer has fired. Each way of dropping it was decided against, by argument.

| option | why not |
|---|---|
| Delete it at the end, and let a missing row allow a cancellation, as now | A lying store can then have a cart paid for that has lapsed. Its seat may have been sold again. |
| Delete it, and let a missing row refuse | A pending timer has no row if it was set at version 12, up to ten years ago, or if a restore moved its registrar, or if the registrar has accepted a loss. Such a cart could never be paid for. A restored cluster's file looks like a new one's, so no node can tell that it has none. |
| Delete only those of cancelled timers, with their pledges | That cannot make a timer fire, but a liar could then have a cart paid for twice. The row would also need its seal, which is a new stored form. |

A cart that moves money leaves four ledger entries for good, so the row is the smaller part. An application that gives each buyer's cart the same name has one row for each buyer.
