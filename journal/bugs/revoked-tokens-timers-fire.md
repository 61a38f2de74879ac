# A revoked token's timers still moved money

**Fixed**, within the limit below. The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** A stolen token set a timer that transferred money, up to ten years ahead. The token was revoked, and its calls got 401. The timer fired all the same.

**Cause.** Permissions were checked when a timer was set, and not when it fired.

**Fix.** A coordinator fires a timer only if its application's tokens, taken together, still allow its operations. Otherwise the timer fails as `cancelled`, and raises the alert.
It fires on a list of tokens that is under ten seconds old, as any commit does, and fails only on one under a second old. Otherwise it waits.

From cluster version 16 a timer has its token's application after its encoding, under its seal, so that its shard cannot take that off.
The first try went by the application that a transfer has always named, which was wrong in [two](timers-go-by-the-wrong-tokens.md) [ways](upgrade-fails-open-carts.md).

| option | verdict |
|---|---|
| Fail the timers of the very token | [Rejected before](../timers.md): each routine replacement of a token would leave every open cart with its seats. |
| Name the application among the timer's operations | It would change the digest of a transaction that is resent across the upgrade. |
| A new reason for the failure | Released clients know only the twelve. |

**Limit.** To replace a stolen token by one with the same name and rights took the very commands of a routine replacement, after which carts must lapse. [A theft can now be declared](stolen-tokens-timers-fire.md). A timer that was set before version 16 names nobody, and fires.

**Cost.** Up to ten bytes and one step for each timer that such a token sets. A cart that falls due while its application has no token keeps its seats until it is cancelled.

**Tests.** `test_a_revoked_token_moves_no_money`, and `tests/test_revoked_timers.py`.
