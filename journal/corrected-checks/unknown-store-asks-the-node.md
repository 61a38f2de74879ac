# An unknown store is rejected only after the node has been asked

`bad_input_gets_a_problem_that_names_the_field`, in `crates/api/src/tests/mod.rs`, posts to an API whose node never takes a turn. One of its cases names
the store `sofas`, and demands a 400 for `ops[0].store`.

That assumed that the API can know by itself that a store does not exist. Since stores can be added, it cannot: its layout may be stale, and the request may
repeat one that has committed. See [the layout](../a-layout-in-the-catalog.md).

Every case and every assertion is unchanged. The helper `post` now has a node that answers one kind of request, `MissingStore`, as a real one does when there is
no later layout. It still answers nothing else, so any other bad input that got past the API would still fail the test. The test's clock is now paused,
because its requests have a timeout of 9 ms.

With real nodes, `growing::a_change_that_cannot_be_made_changes_nothing` demands the rejection.

**An independent check** read the change, and found every answer held to the same status, field and text. The paused clock hides nothing, since a request that waits still times out.
The test no longer shows that the other cases are rejected without asking the node about a store. No document promises that.
