# A peer's answer or a logged entry could stop a coordinator

**Who found it.** A review of the places where 0.4 panics, after [one stored order had stopped a cluster](one-claim-makes-the-feed-crash-coordinators.md). No client, older peer or load is known to reach any of these.
Each was prevented only by the care of some distant code.

| what came | what happened | now |
|---|---|---|
| An answer for another kind of request | The API panicked. | 502 over HTTP, `UNAVAILABLE` over gRPC, and a timeout on a stream. None calls a commit rejected. |
| Too many dates for a ledger's entries, none, or a huge one | It panicked, or asked again for ever. | 504, or the last date that can be written. |
| A claimed seat with over 18 digits | It panicked while it spelled the keys. | The width is capped. |
| A page of the feed that cannot be decoded | It panicked. | The page is fetched again, until the call's time is up. |
| A logged commit that names a closed parcel | Every coordinator would panic while it applied the entry, and again at each start. | The leader checks each record as it joins the proposals, and stops before anything is logged. A member that finds one in its log writes an error, and keeps the parcel if it still has it. |
| A plan with a shard that the leader does not know | Only the node's entrance checked it. | The leader checks it where it takes the plan on, and also that each group is a shard. |
| A claim that has ended but is still in its shard's line | The shard's leader would panic. | It passes over it. The simulator and debug builds still stop. |

Two queues had no bound.

- **Layouts that wait for a hung disk.** Only the latest layout and the latest tickets now wait.
- **The coded pieces that a leader keeps for a member that lags.** They are three times a parcel's packed size, and now count against the bound on parcels' memory.

**Tests.** `crates/api/src/tests/garbled.rs` gives fifteen kinds of call each answer of the wrong kind, and the true answer with single bytes changed. The two tests named `…_names_a_closed_parcel_…` are in
`crates/coordinator`. `a_disk_that_hangs_leaves_only_the_latest_layout_waiting` and `the_pieces_that_are_kept_for_a_lagging_member_count_as_memory` show the bounds.
The rows about plans and claims have no test of their own, since nothing is known to reach them.

**What remains.** A node still stops if a plan's bodies, or an entry whose checksum is right, cannot be decoded. Only coordinators write those, and to go on past an entry would be to lose it.

**Cost.** While a member lags, a leader reaches the bound on parcels sooner, and then logs bodies whole. That was not timed.
