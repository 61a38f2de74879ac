# A slow start used up the time for which a coordinator listens

**This is fixed.** It gave a wrong answer in the simulator. It was found while drawing [the time line of a start](../a-start-after-a-power-cut.md).

**How it showed.** Every first node goes back to disks from before a `store add`, so [only that store's nodes](unnoticed-old-majority.md) know of it. The coordinators take 3 s to read their logs, and those nodes are heard a second after that.
One of the store's commits was reported as cancelled 30 ms after the coordinators' first turn, where the documents promise that they listen for 1.5 s.

**Cause.** The 1.5 s counted from before the logs were read. At the peak that reading takes longer, so nothing was left of them. In the simulator it took no time.

**Fix.** Only the time between a node's turns counts, up to 50 ms each (`crates/coordinator/src/shared/listening.rs`). The first draft counted from the first turn, and an independent check saw that a pause would use that up too.

**Cost.** After a power cut, ids from before the start are answered 1.5 s after the logs have been read. The groups are ready about 0.6 s after that reading, so a long start costs those ids up to 0.9 s more.
A leader's own gateway now sends them again as soon as the listening ends, which saves up to 0.4 s.

Nodes now [really listen while they read](../listening-while-the-logs-are-read.md), which gives that time back.

**Tests.** `reshaping::so_it_does_however_long_the_coordinators_have_read_their_logs` and the two after it. The planted bug is `listens-while-reading-its-logs`.
