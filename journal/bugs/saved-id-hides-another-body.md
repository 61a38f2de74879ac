# `transact` takes another purchase under a used id for a repeat

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** An application uses one id for two purchases by mistake. `commit` would get 422. `transact` returns as it does when an earlier call has committed, and the second purchase is never made.

**Cause.** A true repeat sees what the first run wrote, so its content differs too. The client therefore [only asks whether the id has committed](../clients-that-cannot-mislead.md).

**Towards a fix.** Not tried: let the caller name the purchase, and compare that. Only Python is tested.

**Expected to fail:** `test_another_purchase_under_a_used_id_does_not_pass_for_committed` in `tests/test_open_bugs.py`.
