# Escrow, or locking

Every checkout credits its event's account, and the top event draws 16% of buyers. A lock is held
from validation to the decision, 13 ms in these runs, so by arithmetic one account could take about
75 credits a second. The peak asks for 13,000. With escrow, additions reserve and do not exclude
each other.

Commit `f25c775` has both: with `LEDGERLINE_TRIAL=lock-counters` an addition waits for any other.
We ran `peak.toml` on `medium` with `--accounts 100000 --time-scale 0.1`, in turns, on
[the usual machine](runs/benchmarks.md), at a hundredth and a twentieth of the rate. All audits
passed. Cells have the three runs in order.

| offered/s | | bought/s | p99 bought, ms | gave up | branches queued |
|---|---|--:|--:|--:|--:|
| 850 | escrow | 776 | 21, 20, 21 | 0 | 14 to 19 |
| | locks | 772 | 5,930, 4,056, 5,966 | 0 | 3,198 to 3,527 |
| 4,400 | escrow | 3,999 | 22, 22, 22 | 0 | 272 to 302 |
| | locks | 3,133 to 3,165 | infinite | 4,940, 4,790, 4,722 | 41,396 to 42,926 |

Escrow wins outright: locks fail at a hundredth of the peak. They keep up at 850 a second only
because the run is 6 s long and the queue drains afterwards. They also waste work, since an attempt
blocked at the account is undone and starts again: about 21,000 restarts a run at 4,400 a second,
against at most 2.
