# A majority of wrong clocks gives wrong answers

**What you would see.** Timers fire early if every coordinator restarts and most of their clocks are then ahead. Commits are misdated if all the clocks step together. A cluster that is formed under fast clocks keeps outcomes for less.

**What to do.** Have [the clocks](../../docs/operations.md#clocks) set before the nodes start.

**Fixed where a running coordinator can tell, and open where none can.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** Two coordinators of three had their clocks stepped an hour ahead. A timer of ten minutes fired at once, pins lapsed, and sales were dated an hour late. Stepped four hours back, they called a rightly dated id invalid.

**Cause.** The cluster took for the date whatever a majority of the coordinators' wall clocks said.

**Fix** (`shared/stopwatch.rs` and `shared/deadlines.rs`). The coordinators share a stopwatch, which runs by their monotonic clocks. They remember each difference between it and the date that deadlines have been counted from.

- A timer fires only once, for each of those, its deadline has come by it, or its whole delay has elapsed since it was last used. Pins lapse likewise.
- An id is too far ahead only if it is also ahead of where the date was before it stepped back, for three retention periods.
- Commits have no date while a clock that is heard keeps to the date that the others have left, for as long at most.

From cluster version 17 they tell each other all this, so it lasts while any one of them runs. A step of under a second is not noticed until several add up.

| option | why not |
|---|---|
| Fire nothing while a step is doubted, or fire by the old date | After a true correction, every new cart would be late for three days. |
| Set and fire timers by the stopwatch alone | A deadline is never before its id's date, which is a client's. And `due` is shown to callers. |
| Tell old timers from new by their commit's timestamp | Only their shard knows it, and it would need a cursor for each step. |
| Each coordinator goes by its own monotonic clock | One that was suspended alone would take that for a step, and a rolling restart would forget a real one. |

These were decided by argument.

**What failed.** The first version noted the date only as it sent reminders, so a pin or a timer from a cluster's first quarter of a second was not covered.

**Cost.** One more small message with each reminder. A coordinator that starts while another is away fires nothing for 2 s. Time for which every coordinator was suspended does not count for the timers that were set by then.
After a step back and forward again, a timer may wait out its delay once more. After a step ahead, shards offer the timers that seem due again and again, 512 a second, and true ones can wait among those. Pins can then last a day longer.

**Tests.** `scripted/steps.rs`, and the first two of `open::clocks`. The script is [`majority-of-wrong-clocks.py`](../../testing/defects/majority-of-wrong-clocks.py).

## What is open

Each of these runs gives the nodes the same input as one in which the clocks are right, and the same answer is promised. So no fix keeps both promises.

| most clocks | harm | looks like | where the promise is |
|---|---|---|---|
| are ahead when every coordinator has restarted | Timers and pins end early. | an outage | Overdue carts lapse at once. |
| step, and none that is heard stays | Commits have the wrong date. | a suspension of every machine | Sales have the date of its end. |
| are ahead from the day that the cluster is formed | Outcomes are kept for that much less. | callers with slow clocks | An id expires by its date. |

Ids that the server makes also follow a majority's step, since it may be a correction.

**Expected to fail:** `open::clocks::no_timer_is_early_though_all_restart_under_fast_clocks`.

**Seen in a random run, and not explained.** On a draft of the fixes for resumed machines, `storm` 2000528 dated a sale 3.3 s early. One coordinator's clock had been stepped back by 36 hours, and another's was 4.4 s behind after its machine was resumed.
The checker should have excused that, and [does when it is staged](../corrected-checks/firings-are-judged-by-the-moment.md).
