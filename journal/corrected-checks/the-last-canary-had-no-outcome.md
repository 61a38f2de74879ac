# The last canary had no outcome

`chaos_five` failed once on `53b7e7af`, on a crowded machine: the final scan found a row that no recorded commit had written.

**Why the test was wrong.** The row was a canary's, from the demand after the load had ended. A demand sends another canary every 200 ms, and drops the rest when one commits.
The first took 283 ms, so a second was sent, and dropped 84 ms later. It committed two timestamps after the first, as a request without an answer may.
Each demand resolves the ids that earlier ones left, but nothing followed the last. So the checker took that id for aborted.

**The change.** After the last demand, the run resolves whatever is still unsettled. No limit, seed, fault or workload changed, and the checker now knows one more outcome.

**Review,** by somebody who did not write it. The run's history has that row's commit once, with no answer, and no `resolve` of its id.
The change is as strict. The last demand has already resolved the load's ids within its limit, so this reaches only that demand's own canaries.
A row whose id turns out aborted still fails the scan.
