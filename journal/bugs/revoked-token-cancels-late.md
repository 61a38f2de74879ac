# A delayed `resolve` or revocation outlived its revoked token

**How it showed.** By reading, and then in the simulator. A `resolve` that a link held up on its way to the decision leader cancelled its id whenever it arrived, though its token had long been revoked.
A revoked administrator's delayed order to revoke another token was carried out too.

**Cause.** Only [commits](revoked-token-commits-late.md) and new tokens were checked where they take effect.

**Fix.** A `resolve` names its token's entry in the registry, and how many entries had been removed when that was seen there. A leader whose copy has more removals and lacks the entry knows that it was revoked, and drops the request.
Any other leader goes on, since outcomes must be had without the catalog, and with a token that the leader has yet to hear of.

A revocation names its maker's entry. The catalog looks for that as it applies the change, and answers 401 if it is gone.

An operator's other orders (`vouch`, `drain`, `bootstrap`) cross no link. The node that takes one checks the token as its thread begins it.

**Tests.** `a_resolve_that_a_link_has_delayed_does_not_outlive_its_token` and the next in `scripted/applications.rs`, and `a_resolve_and_a_change_to_the_registry_name_their_token_too`.

**Cost.** About ten more bytes in a forwarded `resolve`, and a name in the catalog's log entries.

**Checked.** An independent check read it, and found nothing.
