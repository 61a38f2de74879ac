# A ledger's entry lost its application's name

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** The tokens of four applications are revoked side by side, and each call gets 200. The entries of one to three of them then have an `app` such as `app cfe3301616ef7b5b`, where they had `gala-kiosk-3`. Revoked in turn, all keep their names.

A coordinator that has just started gives such a name too, for a moment, to the root token. That showed after about one restart in twenty, so two reads at one snapshot differed. The script does not try it.

**Promise.** LEDGER-2 and LEDGER-5: entries have their `app`, and never change. CORE-10: the same read at the same snapshot answers the same. `docs/security.md`: "The names of 256 applications are kept beyond their last token".

**Cause.** An entry stores an alias, and `complete` in `crates/api/src/reads.rs` gives that as the name if the keyring's copy lacks it, even before there is a copy. `remember` in `http/tokens.rs` registers the name just before a revocation. The catalog refuses that if another token was removed since the registry was read, and `remember` drops the answer. By reading, `--as-app` then gets 403 for that application too, until it has a new token.

**Fix.** A revocation registers the name again whenever another revocation came between. A read that meets an unknown alias waits for a copy of the registry that is under a second old, and every token that has been used is in such a copy.

**Cost.** Revocations side by side take a few more round trips. After 5 s a revocation goes ahead without the name. A name that is already lost returns with the application's next token.

**Test.** `test_entries_keep_their_applications_names_after_revocations_side_by_side`. No test forces the moment after a restart. The script is [`entry-loses-its-apps-name.py`](../../testing/defects/entry-loses-its-apps-name.py).
