# The upgrade failed carts whose token had been revoked before it

**Fixed.** It came with [the check of timers' rights](revoked-tokens-timers-fire.md), and was in no release. **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** Under 372662da a shop opened a cart, moved to another `--app`, and revoked its old token, as that release allowed. After the upgrade the timer failed, and the buyer was not refunded.

**Cause.** A transfer's signer was taken for the timer's setter, so the new rule reached back to old timers.

**Fix.** Only a timer that was set under cluster version 16 names a setter.

**Cost.** A stolen token's timers from before `upgrade finish` still fire.

**Tests.** `a_signed_transfer_names_no_setter` in `crates/protocol`, and [`upgrade-fails-open-carts.py`](../../testing/defects/upgrade-fails-open-carts.py).
