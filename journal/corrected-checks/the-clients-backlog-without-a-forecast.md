# The client's tests, once its forecast was deleted

**This has had no review yet.** The tests were not wrong: [the design that they described was replaced](../serving-a-backlog.md). All are in `crates/client/src`.

| test | what changed | is it as strict? |
|---|---|---|
| `five_seconds_after_a_surge_its_crowd_takes_the_spare_capacity_and_makes_only_a_short_queue` | Renamed `after_a_surge_its_crowd_takes_the_spare_capacity_and_fills_the_window_only_where_that_is_scarce`. Newcomers may wait 100 ms at a light load and 250 at a heavy one, where it was 55 to 180. | **No.** It demands as many sales, but the longer wait is the price of full batches. |
| `a_crowd_that_spare_capacity_would_serve_too_late_goes_first_but_only_just_after_its_surge` | Deleted with the rescue. | **No.** In its scene 15,868 now run out of time. `driver/sales.rs` demands the like after a stoppage. |
| `calls_that_are_stuck_or_turned_away_keep_no_others_out` | A second window goes once a later call has been served, and no longer after 500 ms alone. | Yes, but for that round trip. |
| The three tests of `pace.rs`, the three of a paced crowd in `backlog.rs`, the three of `laggards.rs`, and `a_surge_spills_over_no_more_groups_than_are_open` | Deleted with their subjects. So were the lines about a paced crowd, a resting group and a spill in three tests of `backlog.rs` and `routes.rs`. | |

**The benchmark** gave every call 11 s. It now gives each a second more than its buyer has left, which is the same for a first call. Buyers still leave at 10 s.
