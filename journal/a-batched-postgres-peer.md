# A batched PostgreSQL peer

**The problem.** Our strongest rival was one PostgreSQL with two standbys, whose application batches its checkouts. It had been measured with a separate driver in Go, with its own generator and audit, so no user could repeat that.

**The decision.** It is a second `Target` in `crates/peer`, and `cargo xtask sweep` runs it in turns with Ledgerline. The risk was that our audit, which asks for more, would make the peer slower than it need be.

| the audit wants | the obvious way | what the peer does |
|---|---|---|
| Each account's entries | The other peer's table of transfers, with two indexes | The order's row has the buyer, the slot, the amount and the id |
| A buyer's orders | A key that begins with the buyer, and so takes random inserts | The key is the order's number. The audit builds its indexes after the timing |
| One outcome for each id | A table of outcomes | A map in the application's memory |
| A second pass after a crash | Replaying gigabytes of log | Left out |

**Is it as good as the driver that it replaces?** Three runs each in turns, with PostgreSQL 18.6 and 30,000 checkouts offered a second, on six cores of a busy machine whose disk was shared. Ours had five workers, and the other four. Every audit passed.

| | ours | the Go driver |
|---|---|---|
| Servers' CPU for a purchase, µs | 107, 106, 110 | 93, 97, 98 |
| Bytes written for one | 7,400, 7,200, 7,100 | 7,100, 7,300, 7,000 |
| p99, ms | 77, 52, 43 | overloaded, 287, 46 |

On twelve cores, with nine workers each and one run at each rate: at 60,000 ours took 103 µs with a p99 of 55 ms, against 98 µs and 30 ms. At 100,000 ours bought 90,000 a second at 79 µs and 111 ms, while the other fell behind, at 68,000 and 87 µs.

We blamed our extra columns for the CPU time, and packed them. In two more turns, with four workers each, ours took 111 and 103 µs with p99s of 17 and 31 ms, and the other 106 and 91 µs with 31 and 769 ms.
So packing gained nothing that shows, and ours still costs 5 to 13% more. Our generator also reads some purchases back, as it does from Ledgerline. The waits say more about that disk than about either program.

**One run for each rate.** A staircase of rates in one run would save most of the loading and auditing. But its late steps would meet larger tables and the backlog of the earlier ones, and PostgreSQL would need 30 GB of log.
