# A revoked token could make itself a new one

**How it showed.** An administrator's stolen token kept a `POST /v1/tokens` half sent. Six seconds after its revocation it sent the body, and had a token for good.

**Cause.** That of [revoked-token-keeps-calls](revoked-token-keeps-calls.md).

**Fix.** The same lease. But a coordinator's list can be ten seconds old, and a new token lasts for ever. So a creation reads the registry afresh and looks for its maker there, and the catalog
[refuses it if any token has been revoked since](revoked-token-returns.md).

**Test.** `a_token_makes_no_other_even_before_this_node_has_heard_of_its_revocation`, and `a_request_that_was_begun_before_the_revocation_cannot_be_finished_after_it`.

**Cost.** One more read of the catalog for each new token.

**Checked.** An independent check [raced commits with revocations](revoked-token-keeps-calls.md), and found nothing. Another revoked 123 tokens with `admin`, each while it was making six more, as coordinators were paused at random. No token appeared after its maker's revocation had returned.
