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
