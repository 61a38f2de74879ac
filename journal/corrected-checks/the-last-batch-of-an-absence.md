# The last batch of an absence

**What changed.** Two scripts in `testing/sim/tests/scripted/absence.rs` hold back a replica's request for the last batch of the log that it has missed.
That batch begins right after the last large row. `with_an_overruled_batch` now counts the small entries that the leader has sent since that row.

**Why the test was wrong.** It assumed that exactly one tally had followed the row by the time that the commit was logged. Tallies have a timer of their own,
so that depended on its phase. In the failing run the row was entry 885, and the tally came 100 ms later as 886. The replica asked for 884 and 886, and caught up.
The script waited for a request for 885, and failed before it had made its fault.

**Is it as strict?** The workload, faults, limits, seed and checks are the same, and it holds the same request.
`fetched-batch-outlasts-its-era` and `missed-log-outlasts-its-era` are still caught.

**Review,** by reading, by somebody who did not write it. As strict. Only the index of the awaited request changes, and a wrong one still fails the script.
The two planted mistakes were not run again.
