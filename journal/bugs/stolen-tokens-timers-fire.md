# A stolen token's timers fire while its application has another token

**Open.** It is what remains of [revoked-tokens-timers-fire](revoked-tokens-timers-fire.md), and was found by reading that fix.

**How it shows.** A token sets a timer, and is revoked. Its application has a second token with the same rights. The timer fires.

**Cause.** A timer names its application, and not its token. One from before cluster version 16 names neither.

**Towards a fix.** A routine replacement takes the same commands, and its carts must still lapse. So `token revoke` would need a way to say that a token was stolen, and timers would have to store their token. Neither has been tried.

**Expected to fail:** `test_a_stolen_tokens_timer_fails_though_its_application_has_another_token` in `tests/test_revoked_timers.py`. A fix would have it revoke in that new way. No test has a timer from before version 16.
