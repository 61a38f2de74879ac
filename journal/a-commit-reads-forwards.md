# A commit reads forwards

**Problem.** A newcomer should be able to read prepare, decide and finish without opening the code for load or recovery. Two independent checks tried, and both had to.
At `a1c49abf` the only caller of a commit's `start` was in `load.rs`. `attempt.rs` had 572 lines, with resends, deadlines and changes of leader between the vote and the finish.
At the shard, the vote shared its file with the rules for long branches and old disks.

## Options

| option | verdict |
|---|---|
| Name `load.rs` in the architecture's reading path | This is what `a1c49abf` did. It admits the detour, and does not remove it. |
| Start a commit at once if there is room, and queue it only otherwise | Not built. It reads best, but a commit could then start in two places, and would no longer take its turn behind the timestamps and timers that are due. |
| The path asks a type "who may start?" | Chosen. `Load` has the counts, the windows and the feeds' room in private fields. It calls nothing of the leader's, so the path can be read with only its methods' names. |

The decision leader's steps are now `requests`, `prepare`, `decide` and `finish`. Each id holds a `Charge`, which it must give back by value. Before, two functions each took an id out of the counts, field by field.

The shard got no such type. A waiting branch holds places in the lock table's queues, so its waits cannot be kept apart from the locks. They are four calls named
`wait_for_thread`, `wait_for_key`, `wait_for_disk` and `wait_for_next_slice`, and each leads back to the same function.

**What stays on the path** is the test for a fence, at each vote and before each commit. It looks like recovery, but it is why [a vote need not be written down](one-forced-write.md).

## Is it the same code?

The simulator's fingerprints were equal before and after in 137 runs, of all 16 stories. The work meter decides where a turn ends, so they also cover what each step is charged. The change was not timed by itself.

Two planted edits still applied and no longer compiled, because their line had moved into a type without the field that they use. So it is not enough to check that an edit applies.
