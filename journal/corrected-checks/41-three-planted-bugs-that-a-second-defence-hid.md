# Three planted bugs that a second defence hid

Each was no longer caught once the code had a second defence against it. Their author saw all three caught after the change.

| planted bug | change |
|---|---|
| `merges-outrun-removals` | The same edit. It now names `room::removals_that_have_fallen_behind_catch_up_in_one_go`, which demands that only one merge runs while removals are stalled. |
| `accepted-loss-not-passed-on` | The same edit. It now names `replacing::a_table_from_before_an_accepted_loss_outlives_its_replacement_and_later_repairs`. |
| `follower-memtable-unbounded` | The same test. A second edit also removes the second check for a full memtable. |

An independent check read these changes, without running them, and found them sound: no test's demands changed. The third asks less in one point, since no planted bug now shows that the loss of
just one of the two checks would be noticed.
