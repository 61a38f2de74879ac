# Queueing, or refusing at once

A branch finds a seat held by an undecided attempt. "Taken" might be false, so the shard can either
keep the branch until the holder is decided, or say `busy` and let the buyer try again. The
benchmark's buyers do that after 10 ms, doubling.

Commit `f25c775` has both: `LEDGERLINE_TRIAL=no-queue` refuses at once. The runs are those of
[early validation](early-validation.md): `hot-section.toml` on `medium`, three each, audits passed.

| times in ms | queue | refuse at once |
|---|--:|--:|
| checkouts repeated | 0 | 27,988, 32,473, 26,691 |
| racers, p99 | 43, 31, 39 | 55, 258, 53 |
| all refused, p99 | 71, 33, 43 | 56, 230, 56 |
| bystanders, p99 | 104, 33, 50 | 47, 113, 47 |
| bought, p99 | 105, 33, 51 | 33, 110, 34 |
| time in the queue, p50 | 18, 15, 16 | |

The queue stays: racers were under 50 ms in every run with it and in none without. A waiter hears
the truth as soon as there is one, whereas each `busy` is an outcome to log and then a pause.

The gain is smaller than we guessed. Of 80,000 refusals, most come when the seats are already sold,
and only about 20,000 branches queue. For winners and bystanders the runs show no advantage.
