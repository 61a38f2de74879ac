# `token stop-timers` took a mistyped id

**Fixed. Found by** a review of [stolen-tokens-timers-fire](stolen-tokens-timers-fire.md), on real processes.

**How it showed.** Any sixteen digits were answered with "Each timer that … has set will fail". The thief's timers still fired, and the mistake took one of the 512 places for good.
Besides, `DELETE /v1/tokens/{id}` answered `{}`, with no word of the timers. And a second try of `token revoke --stolen` failed, if the first had got only as far as the revocation.

**Cause.** Nothing remembered the ids of revoked tokens.

**Fix.** The layout already lists a digest of each. That now ends in a tag of the token's id, and an id with no such tag is refused. A store knows ids, so a revocation still takes the whole digest.
The list lacks the tokens that were revoked before a restore, or 2,048 revocations ago, so the refusal names `--unlisted`. `revoke --stolen` goes on to the timers of a token that is revoked already, and the API's answer names the request that stops them.

| option | verdict, by argument |
|---|---|
| An entry in the registry for each revoked token | It would outlast a restore, but take room from the tokens, and need a rule for dropping the oldest. |
| A check digit in the id | The ids that operators have would change. |

**Cost.** Eight bytes of the layout for each listed revocation. A refusal takes a second, in case the layout is on its way.

**Tests.** `test_a_mistyped_id_is_refused_and_a_revoked_one_is_taken`, and the next, in `tests/test_revoked_timers.py`.
