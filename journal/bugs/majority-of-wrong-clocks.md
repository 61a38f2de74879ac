# A majority of wrong clocks gives wrong answers

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** Two coordinators of three have their clocks stepped an hour ahead, and a timer of ten minutes fires at once. Stepped four hours back, they call a rightly dated id invalid. [Outcomes can also expire early](../../docs/operations.md#clocks). The guarantees say that wrong clocks cost only time.

**Cause.** The cluster takes for the date whatever a majority of the coordinators' wall clocks say.

**Towards a fix.** Not tried: a running node can tell a step of its wall clock from elapsed time. After a restart a step looks like an outage.

**Expected to fail:** `open::clocks::no_timer_is_early_though_most_clocks_jump_ahead` and `open::clocks::no_good_id_is_called_invalid_though_most_clocks_jump_back`.

**Seen in a random run.** On a draft of the fixes for resumed machines, `storm` 2000528 dated a sale 3.3 s early. One coordinator's clock had been stepped back by 36 hours, and another's was 4.4 s behind after its machine was resumed.
That is a majority, though the checker did not count the second clock as wrong.
