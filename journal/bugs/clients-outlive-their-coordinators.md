# Most clients never learnt of other coordinators

**Found** by a review of the documents against the promises.

**How it showed.** A Python client was in use while the coordinator that it had been given was removed. Five others served, and it reached none.

**Cause.** Only [the Rust client](client-outlives-its-coordinators.md) followed the layout. The new test showed that even there a new feed began from the first layout.

**Fix.** A coordinator lists the others, and the authorities of added hosts: in a stream's first answer to a probe and after each change, and at `/v1/coordinators`, which Python calls when an answer's header names a new layout.
A client keeps the addresses that it was given, and adds the listed ones, which get calls [once a given one has been removed](python-stays-with-the-old-cluster.md). Three rules keep that safe:

- It learns only from a coordinator that it calls at that one's own address, so a proxy is never bypassed.
- The added authorities are trusted only for learnt addresses, and only until the next list.
- A call to a learnt address names its cluster, and another cluster's node turns it away. If a given address turns out to be another cluster's, all learnt ones are dropped. Otherwise sales could go to two clusters.

That header is `Expected-Cluster`, because earlier nodes reject an unknown one that begins with `Ledgerline-`.

**Cost.** A client that is given one coordinator now connects to all. Python makes one more request after each change of layout, within a call.

**What remains:** [idle Python and Rust clients](idle-client-misses-new-coordinators.md).

**Tests.** `sdk/conformance/test_coordinators.py` replaces every coordinator of a secure cluster under all five clients. Also `test_a_client_in_use_outlasts_the_coordinator_that_it_was_given`.
