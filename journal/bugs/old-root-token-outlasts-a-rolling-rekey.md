# The old root token outlasted a rolling rekey

**Found by** an independent check of upgrades and permissions, on 372662da.

**How it showed.** During the first round of a `rekey`, a coordinator was added with the old root token. After the last round it still joined, and the old token read new data through it.

**Cause.** Nodes trust an added authority only under the root token that added it. The coordinator that took the call checked the token, but the catalog's leader
labelled the authority with its own. In the first round those differ. In the reverse order, an honest host got the old label, and was shut out.

**Fix.** The coordinator that checks the token gives the label. It puts a line of text before the certificate, and the catalog's leader takes that off.
Only the first line counts, so a caller cannot supply one.

A new field or variant would have been plainer. But it could be sent only after `upgrade finish`, and the hole would have stayed open until then.
PEM allows text before a certificate, so a leader of 372662da keeps the line and works as before. Every coordinator must have the new build for the fix to hold.

**Cost.** None. Tokens that the old root token has created are kept, like any others, so `docs/security.md` says to go through them.

**Tests.** `an_authority_goes_with_the_token_that_allowed_it_whichever_the_catalogs_leader_has` in `crates/model/tests/authorities.rs`,
`a_new_host_is_labelled_by_the_coordinator_that_has_checked_the_token` in `crates/api`, and `testing/defects/old-root-token-outlasts-a-rolling-rekey.py`.
