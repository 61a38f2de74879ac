# `transact` takes another purchase under a used id for a repeat

**What you would see.** `transact` under an id that another purchase has used returns as if this one had committed earlier.

**What to do.** Use each id for one purchase, or use `commit`, which gets 422.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** An application uses one id for two purchases by mistake. `commit` would get 422. `transact` returns as it does when an earlier call has committed, and the second purchase is never made.

**Cause.** A true repeat sees what the first run wrote, so its content differs too. The client therefore [only asks whether the id has committed](../clients-that-cannot-mislead.md).

**A failed attempt.** Python was made to raise the 422 whenever the run's content differed. The test below then passed, and four of the five in `tests/test_transact_with_id.py` failed: each told a buyer who had paid that the call was rejected.

**No finer comparison can be right.** A body that picks any free seat, or draws its order's key, writes other keys each time. 372662da's guide promises that its repeat returns `None`.
`test_a_repeat_that_writes_other_keys_is_not_told_that_it_failed` is such a program, and it makes the same calls as the test below: one id, seat 1, and then seat 2. The buyer's name differs, but so would a date or an order's key in a true repeat.
Any rule about content must fail one of the two. The present one misleads only a program that has used an id twice. The other would have a right program report a failure after a payment, and its buyer pay again.

**A second failed attempt** compared the bodies' code instead of what they wrote, in a prototype that kept each id's first body in memory. Both of those tests passed.
But it told a buyer who had paid of a rejection when the program had been changed between its crash and its repeat: `test_nor_is_a_repeat_by_a_program_that_was_changed_after_its_crash`. That test differs from the one below only in what its author meant.
And it would miss the likely mistake, in which one `checkout` function is called for two buyers.

**Towards a fix.** The caller must say which purchase it means, and the cluster must keep that with the outcome. That is a new argument in five clients and a new stored field, and it would not help a program that leaves the argument out. Only Python is tested.

**Expected to fail:** `test_another_purchase_under_a_used_id_does_not_pass_for_committed` in `tests/test_open_bugs.py`.

**An independent review**, by argument alone, found that the argument stands. A right program and a mistaken one make the same calls, so only a further word from the caller can tell them apart.
