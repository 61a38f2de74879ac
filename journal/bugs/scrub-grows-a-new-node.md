# The scrub of the logs took 4 MiB for each replica

**How it showed.** `hostile::a_connection_that_stops_in_the_middle_of_a_frame_holds_little` failed once in CI, with 64 KiB for each of its 400 connections.
It divides the growth of the whole process by that number.

**Cause.** The first guess was that the HTTP library's read buffer doubles. It does not: a stalled connection takes 33 KiB, and an idle one 19.
But a coordinator with no connection at all grew by 9 MB in its first seconds, which is another 22 KiB each. A profile of page faults put 99% of them in the scrub of the logs,
which read each file through a window of 4 MiB, on one thread for each replica.

**Fix** (`crates/storage/src/log/upkeep.rs`). The window has 256 KiB, which is all that the device was given at once anyway. It doubles only within a longer frame.

| KiB for each connection, three runs of a debug build | before | after |
|---|---|---|
| stalled in a frame (the limit is 64) | 56 to 60 | 40 to 42 |
| the same sum with no connections | 21 to 22 | 3 to 4 |

**Test.** `inspecting_a_segment_of_small_frames_takes_little_memory`. The test that failed is unchanged.
