# A revoked token's timers still move money

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A stolen token sets a timer that transfers money, up to ten years ahead. The token is revoked, and its calls get 401. The timer fires all the same.

**Cause.** Permissions are checked when a timer is set, and not when it fires.

**Towards a fix.** To drop the timers of every revoked token was [rejected](../timers.md): tokens are replaced as a routine, and open carts would keep their seats. Not tried: fire a timer only while its application has some token that allows it.

**Expected to fail:** `test_a_revoked_token_moves_no_money` in `tests/test_open_bugs.py`.
