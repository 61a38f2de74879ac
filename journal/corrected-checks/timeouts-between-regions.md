# A client's timeout between regions

The check of the five seconds sends each request with a timeout of 400 ms. The new story `regions` first used it as it was, and one of its first seventeen seeds failed with "no new transaction has committed".

**Why the test was wrong.** Some seeds' regions are 100 ms apart, and that one's commits took over 400 ms. A commit through a coordinator away from home then takes four round trips and its syncs, so it cannot be answered in 400 ms.
The trace shows a transaction committing in every second after the healing, and each of the check's own calls timing out first.

**The change.** Where the simulated network has regions, each timeout is longer by four of the longest round trips (`testing/sim/src/recovery/mod.rs`). The bound of five seconds is the same.
No other story or script has regions, so their timeouts are as they were.

**Review.** Accepted, by a model that did not write it. Only the patience of single calls grows, by 400 ms at most, and the deadline by which they must have succeeded does not move.
Longer calls leave fewer tries before it. Real clients do not give up at 400 ms either: with every checkout taking 880 ms, [none did](../runs/breaking-regions-and-speed-work.md).
