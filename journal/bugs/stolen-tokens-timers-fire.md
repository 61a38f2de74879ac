# A stolen token's timers fired while its application had another token

**Fixed**, within the limits below. It was what remained of [revoked-tokens-timers-fire](revoked-tokens-timers-fire.md), and was found by reading that fix.

**How it showed.** A token set a timer, and was revoked. Its application had a second token with the same rights. The timer fired.

**Cause.** A timer named its application, and not its token. And a theft took the same commands as a routine replacement, after which carts must still lapse.

**Fix.** From cluster version 18 a timer also has its token's id, under its seal. The registry lists the ids of stolen tokens, and a coordinator fails their timers as `cancelled`.
So a split has nothing new to carry, and a restore takes the list with the tokens: as at the archive's end, and from beyond a gap too.

`token revoke` revokes first. Then it goes by `--stolen` or `--replaced`. With neither it asks, if it is at a terminal, and takes only a yes or a no. In a script it says that the timers still fire, and which command stops them.
That command also serves for a theft that comes to light later.

| option | verdict |
|---|---|
| Stop the timers unless told `--replaced` | Every rotation that follows the documents of c05bddb9 would leave its open carts with their seats. |
| Refuse a revocation that has neither flag | It breaks those scripts too, and leaves a stolen token in force while somebody reads the error. |
| List the tokens that were replaced, and fail all other revoked ones' timers | The registry would grow with each rotation, for the ten years that a timer can wait. |
| A parameter of `DELETE /v1/tokens/{id}` | An earlier coordinator would ignore it, and answer 200. |

These were decided by argument.

**Limits.** A timer from before `upgrade finish` names no token, and fires as it did. Only a new name for its application stops it. A stolen token's honest timers fail too, since nothing tells them from the thief's.
A review then found that [a mistyped id was taken](mistyped-id-stops-no-timer.md), and that [a replay set a thief's timer again](replay-sets-a-thiefs-timer.md).

**Cost.** Up to eleven bytes in each timer that a revocable token sets, and an entry of the registry for each theft, up to 512.

**Tests.** `scripted/stolen_tokens.rs`, and `tests/test_revoked_timers.py`. Its expected failure now revokes with `--stolen`.
