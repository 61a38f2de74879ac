# Writes wait for a long copy, or for merges that are far behind

**This is open.** It costs time, and has given no wrong answer.

**How it shows.**

- While a group's majority depends on a replica that is copying a table, it refuses new transactions as `busy` after 768 MiB of log. What was begun is finished.
- Once a table has 288 layers, writes wait until a whole merge has ended. With a large table on a slow disk that can take over five seconds.

**Cause.** Each is a bound on memory. The log cannot be cut until a majority has a table that covers it, and it is held in memory until then. And a table runs one merge at a time,
which removes no layer before its last step, so a long one lets new layers pile up behind it.

**Tried.** Nothing has been built. To drop either bound would turn a wait into a crash. The first needs a log that is read back from its files, and the second small merges that can
overtake a long one, or writes that slow down in step with it.

**Expected to fail,** in the simulator: `hollow::a_majority_goes_on_selling_however_long_one_of_it_copies` and `room::writes_slow_down_but_do_not_stop_while_merges_are_slow`.
