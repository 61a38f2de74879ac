# The checker does not judge `stale` for a scan of timers

**What changed.** Since `94e4a04e`, the history's check of reads skips `stale` for a request that has a `timer.scan`. It still checks that request's pages and limits.

**Why.** The history learns of a timer's failure only from a read that shows it. One that fails after the snapshot, and is then cancelled, [can make a scan stale unseen](../reads-for-the-back-office.md#what-went-wrong).

**Review,** from reading, by a model that did not write it. It catches all that the checker of c05bddb9 did. That release had no such read, and the simulator's clients send scans of timers in requests of their own, so no other read escapes with them.
`a1384aef` changes only a drill's imports, and `72a83de3` only passes the new reads through two wrappers of the workload.

For the new read, the skip is wider than it need be:

- A scan with no filter that is *not* called stale, though a timer on its page was set or cancelled, could still be refuted.
- `test_a_scan_of_timers_is_outdated_only_by_a_timer_that_it_would_list` has only a timer that is set. It has none that is cancelled, fires or fails, and no fault.
- The skip is for the whole request. A workload that mixed these scans with other reads would lose the check for those too, with no warning.
