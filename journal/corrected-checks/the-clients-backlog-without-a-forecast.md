# The client's tests, once its forecast was deleted

The tests were not wrong: [the design that they described was replaced](../serving-a-backlog.md). All are in `crates/client/src`.

| test | what changed | is it as strict? |
|---|---|---|
| `five_seconds_after_a_surge_its_crowd_takes_the_spare_capacity_and_makes_only_a_short_queue` | Renamed `after_a_surge_its_crowd_takes_the_spare_capacity_and_fills_the_window_only_where_that_is_scarce`. Newcomers may wait 100 ms at a light load and 250 at a heavy one, where it was 55 to 180. | **No.** It demands as many sales, but the longer wait is the price of full batches. |
| `a_crowd_that_spare_capacity_would_serve_too_late_goes_first_but_only_just_after_its_surge` | Deleted with the rescue. | **No.** In its scene 15,868 now run out of time. `driver/sales.rs` demands the like after a stoppage. |
| `calls_that_are_stuck_or_turned_away_keep_no_others_out` | A second window goes once a later call has been served, and no longer after 500 ms alone. | Yes, but for that round trip. |
| The three tests of `pace.rs`, the three of a paced crowd in `backlog.rs`, the three of `laggards.rs`, and `a_surge_spills_over_no_more_groups_than_are_open` | Deleted with their subjects. So were the lines about a paced crowd, a resting group and a spill in three tests of `backlog.rs` and `routes.rs`. | |

**The benchmark** gives every call 11 s. From `32b4145d` to `23836250` it gave each a second more than its buyer had left, which is the same for a first call.

## Review

An independent reading, which ran nothing, **rejected three of these changes.**

- **The looser waits.** Five of six limits were raised for the same load, two of them from 55 or 115 ms to 250. A cost that was chosen still needs the old limits, as a known issue that is expected to fail.
- **The deleted test of a crowd.** It demanded a result and no mechanism: that nobody from an 8 s surge runs out of time. The new client fails it, and the new tests of a surge excuse the surge's own buyers. It must come back, passing or as a known issue.
- **The benchmark's timeouts.** It is the load of several fault scripts, and a second call now moves forward in the backlog. `Client::transact` gives each call the whole timeout, so its callers do not gain that, and no test shows what they get.
  Until it does the same, a pass with the new timeouts says less than one with the old.

It accepted the rest. The test of stuck calls keeps its demand after one answer, and new tests cover a shard that is away and calls far beyond the window. The last row's tests were only about what is gone.

**Since the review,** the first two tests are back unchanged, as [expected failures](../bugs/surges-crowd-is-served-late.md). That has had no review.
The benchmark is again exactly as it was.
