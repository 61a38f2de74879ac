# A stolen token's timers from before cluster version 18 still fire

**What you would see.** A token is revoked with `--stolen`, and a timer that it set before the upgrade was finished fires all the same.

**What to do.** Cancel those timers, or give the application a new name and revoke every token of the old one.

**Open.** [Such a timer names no token](stolen-tokens-timers-fire.md), so nothing tells it from an honest cart's.

**Expected to fail:** `stolen_tokens::every_timer_of_a_stolen_token_fails`.
