# Early validation, or validating at the vote

In a race most buyers lose. If every branch goes out at once, a loser's payment and order are logged
before the seats say no. Sending the seats first and alone avoids that, for one more round trip.
(This was measured while a vote was still a forced write. A loser's branches would now be claimed and
not logged, and [one later run](waves.md) shows no difference in waits.)

Commit `f25c775` has both: `LEDGERLINE_TRIAL=all-at-once` sends every branch together. We ran
`hot-section.toml` on `medium` with `--accounts 1000000 --time-scale 0.2`, in turns, on
[the usual machine](runs/benchmarks.md). Every run bought 52,000 a second, refused 80,000 in all,
and passed its audit. Cells have the three runs in order, and times are in ms.

| | seats first | all at once |
|---|--:|--:|
| branches logged, then undone | 54,900 | 195,400 to 197,500 |
| their bytes | 17 MB | 63 to 64 MB |
| all logs, MB/s | 205 to 207 | 224 to 225 |
| attempts restarted | 0 | 20,300 to 23,900 |
| seats held, p50 | 25, 21, 23 | 21, 21, 21 |
| seats held, p99 | 106, 33, 49 | 53, 459, 37 |
| bought, p50 | 25, 22, 23 | 22, 22, 21 |
| racers, p99 | 43, 31, 39 | 43, 607, 41 |
| bystanders, p99 | 104, 33, 50 | 55, 462, 37 |
| cores | 12.4, 10.7, 11.0 | 12.1, 11.5, 11.6 |

Seats first wastes 3.7 times fewer bytes and writes 8% less log, and it stays for that reason.

We expected it to win on waits too, and these runs do not show that. All at once has the better
median, by up to 3 ms, and the tails vary more between runs than between designs. We did not find
the cause of the two bad runs; the host was quiet. Waste is not zero either: a buyer who gets the
seats and cannot pay still has the seats and the order undone.
