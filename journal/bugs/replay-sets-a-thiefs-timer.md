# A replay set a thief's timer again

**Fixed. Found by** a review of [stolen-tokens-timers-fire](stolen-tokens-timers-fire.md), on real processes.

**How it showed.** A token set a timer, and was declared stolen. After a restore to before that timer, its line of `undone.jsonl` looked like any cart's. `send` set it again under the root token, whose timers always fire.
If it had failed in the old cluster it was postponed instead, and the manual's last step had the operator commit its operations.

**Cause.** A line has the operations as they were sent, without their setter.

**Fix.** A line that sets a timer with a token which was stolen by the archive's end has the mark `stolen_token`, so `send` refuses it. To leave it out would be wrong, since that token's honest carts hold seats that later lines pay for.

**Limit.** The log names a token only where it sets a timer. The operator must still pick out the thief's other commits.

**Cost.** Up to eleven bytes for each line, in the restore's scratch file.

**Test.** `test_a_replay_does_not_set_a_thiefs_timer_again`, in `tests/test_revoked_timers.py`.
