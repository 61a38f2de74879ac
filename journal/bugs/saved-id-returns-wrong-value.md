# Under a saved id, a run with no effect returned its value

**How it showed.** A payout committed, and its process died. The next called `transact_with_id` again while the decision group was
away, and got its own, different amount beside "unknown". `resolve` then said "committed", and it booked a payout that was never
made. In both clients, a body that only writes got its value from every call, so tickets were sent twice.

**Cause.** "Committed" is said of an id and its content, not of a call. A body that reads nothing has the same content every time,
so the cluster took the second call for a resend. And an unknown id may be another call's.

**Fix.** Under a saved id, a body that has read nothing takes a snapshot before it commits. No two reads get the same one, so each
run's content is its own, and every other run hears that the id is used. That also holds for calls that race. The Rust client
returns no value beside "unknown" or "cancelled".

**Test.** `transact_under_a_saved_id_gives_no_value_for_a_run_that_may_have_had_no_effect` in `crates/cli/tests/cluster/grpc.rs`,
and `test_only_one_call_gets_the_value_of_a_body_that_only_writes` in `tests/test_transact_with_id.py`.

**Cost.** One more round trip, for a body that only writes under a saved id. If the answer to the call that committed is lost, no
call gets the value.

**Checked.** An independent check raced six Python calls under one id, 60 times, and got one value each time. 2,400 concurrent
reads all had different snapshots. It read the Rust client's fix, and did not run it.

An independent check raced six Rust calls under one id 7,726 times while nodes were paused, with bodies that read, only wrote or failed. Each of the 5,793 commits gave one call the stored value, and no verdict was false.

An independent check ran its script once more, unchanged, after the fix, and it passed.
