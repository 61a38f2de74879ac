# The simulator stopped a node that opened a replica without room

Seeds 338 and 659 of `attrition` failed with "stopped for lack of room". A node was given a replica while its disk was at its capacity, and the simulated write failed. A server's write waits for room.

**The change.** Since `f39edfe4`, `cluster/layouts.rs` lets that write go beyond the capacity, as a job's does.

**An independent check** read the change and the server's code, and did not replay the seeds. The old model was wrong. No assertion has changed: a replica still may not fill its own disk, and the fault `FullDisk` still fails the write.

The new model is **kinder than a server** in one way. A simulated job ends only once there is room again, but this replica opens at once. A server's steward waits, with all its later chores behind it. No simulated run has that wait.
