# A fair PostgreSQL peer

A peer that is slow through our own carelessness proves nothing, so we looked for where it waits.

The first version let 1,024 checkouts into the servers at once. It fell behind `peak.toml` at 8,600
offered a second, with the servers using only 11 of 32 cores. We guessed that syncs were slow and
the pools too small, and doubled the pools. Nothing improved. Sampling `pg_stat_activity` showed
why: PostgreSQL 15 searches its list of prepared transactions under one lock, `TwoPhaseState`.

| checkouts let in | connections to a server | payments processes waiting for that lock | for the log |
|---|---|---|---|
| 1,024 | 464, with `commit_delay = 500` | 300 | 45 |
| 160 | 256 | 26 | 43 |

Both runs were overloaded, on a machine that other work kept at a load average of 60 to 100, so they
show where the queue forms and not what PostgreSQL can do. We chose 256, which was not itself
measured against 160: by arithmetic it allows 20,000 a second at 12 ms each. `commit_delay` of 0.5
and 1 ms made no difference that stood out of the noise, so it is off.

Two choices cost the peer something, on purpose:

- It answers after `COMMIT PREPARED`, not after the decision. That is a third sync in every wait.
  Without it, a buyer could fail to find a purchase that they were just told of.
- It logs refusals, because the audit demands one outcome for each id across a restart.

## A batched peer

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
