# The real client against simulated nodes

**The problem.** Two collapses arise only where the Rust client's steering meets the nodes' own rules: [one](bugs/slow-commits-keep-all-groups-open.md) through the gateways' doubt, and [one](bugs/overload-outlasts-a-pause-on-a-slow-disk.md) through the client's spill.
No deterministic test had both sides. The client's model has one group, and the simulator has clients of its own.

**The design.** `crates/client/src/simulated` runs an ordinary `Client` on Tokio's paused clock, and moves the simulator's cluster along with it, a millisecond at a time. The client's only part in that is a hook in `Stream::open`, which exists only in its tests.

| real | played |
|---|---|
| The client's driver, links, backlogs, pace, flights and routes | Sockets, and the ids, which are seeded and dated by simulated time |
| Twelve coordinators, eleven groups of twelve, and the shards | One disk, on which all the logs' jobs take turns |
| The rule that names windows (`ClientWindows`) | The API's threads, which enforce no window and are told of no parked calls |

A buyer stands for twenty. The nodes' metered work takes twenty times as long, and a call counts as twenty in the windows, whose least size would otherwise hold the whole load. The client's own constants are not scaled.
A sale counts only if its buyer heard of the commit within 10 s. There are no reads, conflicts, parcels or checkpoints, and the history is not checked.

From 5 to 15 s after a stoppage of 5.5 s, the tests demand that no more groups are in use than before, that no newcomer gives up, and that sales are at least 95% of arrivals. They demand nothing of shorter waits.

## That they fail for the right reasons

Two patches were tried, and not kept. *No doubt* makes `is_in_doubt` false in `Gateway::accept`. *No spill* sets `most` to `needed` in `Routes::open_groups`. CI runs the first seed.

| scene | patches | seeds | groups | gave up | median wait |
|---|---|--:|--:|--:|--:|
| Two applications, no stoppage | None | 3 | 2 | 0 | 65 ms |
| Stoppage, without the second application | None | 1 | 2 | 0 | 65 ms |
| Two applications, stoppage | None | 3 | **11** | 0 | 260 ms |
| The same | No doubt | 3 | 2 | 0 | 65 ms |
| 85% of capacity, no stoppage | None | 3 | 2 | 0 | 130 ms |
| 85% of capacity, stoppage | None | 5 | **4** | 0 | 1.0 to 1.1 s |
| The same | No doubt | 5 | **4** | 0 | 1.0 to 1.1 s |
| The same | No spill | 5 | 2 | **95**, in one seed | 0.8 to 1.1 s |
| The same | Both | 5 | 2 | 0 | 1.0 to 1.1 s |

So at 85% the patches do not shorten the waits: the backlog is still being served, and newcomers wait with it. A test takes 10 to 35 s of one core.

## What gives the cluster a capacity

Syncs alone give it none, since batches grow with the load. The scene with two applications is like that, and so is far below capacity. For the other, each commit also keeps the disk busy for 1.2 ms, from when it is first answered.
Nobody then gives up at 660 buyers a second, and some do at 680. These lost:

| option | what came of it |
|---|---|
| Charge for each answer | Resends were charged too. 4,000 answers at once stopped the disk for 5 s, and buyers gave up in two seeds of four even with both patches. |
| Charge when a commit is first sent | The capacity is under 650, and was not found. At 552 a second, 9 or 10 groups stayed in use, and 127 to 437 gave up. With both patches there were two groups, but 201 to 494 gave up. |
| Make the shards' cores the limit, at a scale of 128 | The capacity fell after the first checkpoints. Without those, hundreds still gave up with both patches, at 500 and 650 buyers a second. |
| The second script's own disk, with six shards and no other cost | Eleven groups stayed open, but the doubt alone held them. So it did not show the spill. |
| 75% of capacity, with the first option | One seed in four recovered unpatched. |

The second and third were not traced. They may show further faults of the client's backlog, or only of the model. They do show that to pass these tests is not enough: run the scripts too.
With the second application at 85% of capacity, both patches were not enough either, but that was tried only with the first option.
