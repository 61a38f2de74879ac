# A distant client starved its own backlog

**How it showed.** 220 ms from the coordinators, the Rust client served new calls and left those of an outage waiting until their
buyers gave up. At 360 ms it held calls back with no fault at all.

**Cause.** [A window](../a-window-for-each-client.md) is what its coordinator serves in 250 ms, and calls that were merely in the
network counted against it. Beyond 125 ms, new calls alone filled the half that old ones may use. Beyond 250 ms the window could
not grow.

**Fix.** The client takes the shortest time that any probe of a coordinator has taken for its distance. It does not count the
share of a window that fits in that time. Under 20 ms that share is nothing, so a client nearby behaves as before. After an outage
of 4 s, the longest wait was 5.2 s at 220 ms, and 5.0 s nearby.

**Test.** `a_distant_client_clears_its_backlog_while_new_calls_keep_coming` and
`a_round_trip_of_360_ms_holds_no_calls_back_once_the_window_has_grown`, in `crates/client/src/driver.rs`. The second puts back a
test that [had been given up](../corrected-checks/README.md). Both run the real driver against the real windows.

**Cost.** A distant client has more calls out than its window names. The distance never grows, so a link that becomes slower later
is treated as before until the client is made again. So is a cluster that is slow within itself.

**An attempt that failed.** Giving the oldest call one place in five was not enough.

**An independent check** broke the first version, which counted a probe's age in the client's sweeps. An idle client does not sweep, so one
idle moment set the distance to zero for good, and the bug was back. So could a late answer to a lost probe. Probes are now timed, and one that
follows a lost one is not used: `the_distance_is_not_shortened_by_an_idle_moment_or_a_late_answer`.
Its rerun then passed: the longest wait was 5.6 s, and nobody gave up.
