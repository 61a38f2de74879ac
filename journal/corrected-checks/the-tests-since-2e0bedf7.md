# The tests that changed after `2e0bedf7`

An independent check read the changes to existing tests, drills, models and planted bugs, up to `ab39d0c6`. No test was removed, and none had a limit, a load or a seed changed.
The edits of all 336 planted bugs still found their text at `06781012`. None was built or run.

## Looser

| change | what was lost | what remains |
|---|---|---|
| `restore-unsorted` removes two defences | The seeds no longer find the loss of the sort alone. | [A unit test](an-unsorted-restore.md). |
| `missed-log-outlasts-its-era`, which is new, came to remove two as well | Its script does not find the loss of either alone. | A unit test in `gap.rs`, for the first. Nothing for the second alone. |
| The two seeds of refounding's known issues must now pass | By its author's report, the work on the decision leader changed their runs, and they then passed without the fixes too. Other kept seeds may have moved likewise. | A script and a planted bug for each of the two. |

## As strict, or stricter

| change | verdict |
|---|---|
| The simulator's checks of early timers and of present holders | See [the first's page](a-spares-clock-does-not-count.md) and [the second's](a-released-replica-is-no-holder.md). |
| The simulator's tuning has a size for the cache of counters | It draws no dice. Seeds have no cache, a tiny one or the usual one. |
| The simulator has a lane for packing | It is new, and always takes 0.4 ms. Only two scripts make it slower. |
| `carts`, `upheaval` and the restoring reader | Code moved for the story `upgrade`. |
| The model of refounding | It gains two checks and eleven cases. Each earlier mistake still loses a commit, and each earlier case has more states. |
| Planted bugs whose code moved | They make the same mistakes. |
| The client's test of a crowd | Its coordinator became a type of its own, with the same numbers. |
| The feed's round trip, and the replacement of every coordinator | They gain large numbers, and a consumer of the feed. |
| Unit tests of waves, marks, files and the allocator | They pass new arguments, and expect the same. |
| The archive's drill | It reverses its order in every second turn, and prints more. |

## Later

`c1caa28d` replaces the scene of the jam's script, which had passed with its planted bug. [Its page](the-jams-test-set-no-jam.md) has the review.
