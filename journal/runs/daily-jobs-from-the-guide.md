# The daily jobs, from the guide alone

A model that had read only the manual built the guide's six daily jobs and a sale with SQL, for 2,000 sales and for 20,000.
**Every result was right at both sizes.** The seat map's CPU grew faster than the job, and the card and refund recipes do not fit together.

The manual and the Python client were those of `1d52e4f2`, and the program was CI's build, from a checkout at `62fbd677`.
Each size had a new `ledgerline dev`, and both used one PostgreSQL 15. The recipes' functions were run as the guide has them.
There were half as many customers as sales, and one of them made a twentieth of the purchases. No faults were injected.

Everything shared four cores beside the full CI, at a load average of 90 to 150, and calls were paced to 900 a second.
That pace bounds the plain and card sales. Each figure is one run, unless two are given, so trust only large ratios.

## Timings

| job | 2,000 sales | 20,000 sales | what was checked |
|---|--:|--:|---|
| Sales, with `sale_for` and `index_order`, from 48 threads | 4.9 s | 22.4 s | The balances below |
| Holding and paying by card, a tenth declined | 11.2 s | 116.5 s | Seats match paid orders. Each was captured, each lapsed one was voided, and none had both. No timer is left. |
| Refunding the event | 0.97 s | 5.7 s | Every balance is back where it began. A later sale is refused. |
| The same again, three at once | 0.45 s | 2.1 s | Nothing is paid twice. |
| A first refund, three at once, of a quarter as many sales | 0.28 s | 1.35 s | The event's account ends at 0. |
| Closing the day | 0.61 s | 2.4 s | Every row matches the test's own sums. |
| Closing it after the refunds | 0.76 s | 2.85 s | The rows are the same. |
| Finding 3 and 5 orders by e-mail | 0.04 s | 0.03 s | Exactly that customer's orders |
| Finding 102 and 1,001 | 0.49 s | 3.6 s | Likewise |
| The first seat map, of 4,000 and 40,000 seats | 0.67 s | 2.7 s | |
| The map's CPU through the card sales | 1.6 s, for 490 maps | **31.5 s**, for 1,464 | The last map matches the seats. |
| Encrypting 1,000 and 10,000 names | 2.5 s, 16.8 s | 86 s, 73 s | |
| Decrypting them | 0.14 s, 0.24 s | 6.7 s, 2.4 s | All but the erased one decrypt. |
| Erasing one | under 0.04 s | 0.01 s | The key's bytes have left the vault's file. |
| Sales with SQL, on 36 connections | 7.0 s | 68.1 s | Rows match seats, with a tenth refused by the seat and a fiftieth by a `CHECK`. Nothing stays prepared. |

The vault seemed to grow 34 times in its first run. The second run gave 4 times, so the busy host is the likely cause: each new key is a synced SQLite commit.

## What misled, and is now in the prose

- **Cancelling an event misses its card sales.** `hold_for_card` and `pay_by_card` neither check the event nor list the order. After `cancel_event`, a card order stayed `paid`, and a new one was sold, with no error.
- `cancel_event` frees no seats.
- **`seat_maps` silently stands still** if a block's name does not begin with `EVENT/`. Its first map is right, so it seems to work.
- `settle_cards` does not return while sales go on. One call took 115 s.
- Each repeat of `hold_for_card`, and each sold-out hold, makes a payment at the provider that nothing voids. It is never authorized.
- `index_order` must follow the order's `put`. Placed first, it makes the sale abort with `condition_failed`, which reads as a duplicate order.
- The PostgreSQL example fails until you make a table `orders`, which the page did not mention.
- After a plain `SELECT` on a default psycopg connection, `postgres.transact` raises "the connection is closed, or in a transaction already".

## Changes that it asked for

All have [since been made](../recipes.md#after-the-newcomers-run).

1. Join the card and refund recipes: check the event and list the order in the paying commit, and queue a refund at the provider. Adding `sale_for` as it stands will not do, since it creates the order and pays from the ledger.
2. `seat_maps` goes through every seat for each page of the feed: 3 ms a map at 4,000 seats, and 21 ms at 40,000. Keep `taken` up to date from the operations, and yield the changes. It should also refuse a block outside its prefix.
3. `pay_by_card` raises `AttributeError` after a hold that found no seats. It should return `False`.
4. `find_orders` reads one order at a time, in 3.6 ms each, at one snapshot. At that rate the snapshot's minute would end near 16,000 orders. Use `read_all` for each page.
5. `docs/limits.md` says that no command lists failed timers, but `ledgerline timers seats --state failed` exists.
6. The Python README does not describe `timestamp_at`, `Ledger.rows` or `Kv.timers`. `timestamp_at` accepts a datetime with no time zone, which could close the wrong day.
