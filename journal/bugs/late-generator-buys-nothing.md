# A late load generator reported a collapse of its own

**How it showed.** `ledgerline bench`, when it was short of CPU, reported that nobody bought anything while the cluster committed
thousands a second.

**Cause.** The generator dropped a buyer only once all of its ten seconds had passed. So it settled just short of that, and sent
every call with its time almost up.

**Fix.** A checkout, refund or read that would begin 3 s late is not sent. It counts as having given up, and the report also
counts it apart, as `unsent`. With two fifths of the CPU that it wanted, the generator then reported 91% and 99% of what the
cluster committed, in two runs.

**Test.** `a_generator_that_is_far_behind_drops_visitors_and_says_that_it_did`, in `crates/cli/tests/cluster/bench.rs`.

**Cost.** A generator that stalls for between 3 and 10 s now loses visitors whom it would have served late. Such a run was flagged
already.

**An attempt that failed.** With a limit of 5 s it reported only 45% to 79%, in four runs. Probably an answer waits in the
generator's own queue for as long as its visitor did.

**Checked.** An independent check paused the coordinators for 5 and 12 s, the generator for 5 s, and both. The cluster's stalls showed in full, with nothing `unsent`. Dropped visitors counted as infinite waits and flagged the run, so no latency is flattered. When both stall, those visitors are put down to the generator.
