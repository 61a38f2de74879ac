# A resumed leader's farewell lacked a vote

**Found** by an independent reading of the fix for [unseen-snapshot](unseen-snapshot.md).

**How it showed.** A shard's leader voted for a sale, and was resumed from a snapshot that lacked the vote. It then bid [farewell](../a-leaders-farewell.md), or [parked](../closing-a-decision-group.md) the sale's decision group.
While that group was down, its successor sold the seat again. If it sealed the shard for a split instead, the heirs halted for a commit that they could no longer get.

**Cause.** Each of the three says that there are no other votes. Only votes, refusals and reads were held against the notaries.

**Fix.** The leader stops voting, makes one more pledge, and asks the catalog's nodes to deposit it. It logs the parking or the farewell, or gives the seal, once any of them says that the pledge is cleared.
A successor that does without a group logs its own parking in the same way. All of it needs cluster version 17.

To compare with what the notaries hold is not enough: a vote of the first life could still be on its way to them. The further pledge makes that vote fail.
And a leader must not vote again if its handover is called off, since a second life could then hear that the same pledge is cleared. `farewells` in `testing/models/pledges.py` breaks without either rule.

**Cost.** Two or three round trips to the coordinators in each handover and each seal, while the shard does not vote. A handover still waits 100 ms at most, and then goes without a farewell.
So there is none if the catalog is down, or over about 30 ms away.

**Tests.** `pledges::no_successor_relies_on_a_farewell_that_lacks_a_vote`, `nor_on_a_parking_that_does` and `nor_does_an_heir_on_a_seal`. All three fail at cluster version 16.
