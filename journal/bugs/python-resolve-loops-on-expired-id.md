# Resolving an expired id never ended

**How it showed.** The Python page said to call `resolve` until it returns or raises `Aborted`. For an expired id it raised
`OutcomeUnknown` for ever, as it did for a malformed id or a revoked token.

**Cause.** The client gave a rejected question the same exception as one that had no answer yet.

**Fix.** A rejected question raises `Unresolvable`, with the status, and so does a commit under an expired id. The page and the
guide stop on it. It is still an `OutcomeUnknown` and no `Error`, because the transaction may have committed, and a handler of
failures must not take it for one. So a loop that was written for the old page must add that clause.

**Test.** `test_an_id_that_can_never_be_resolved_says_so` in `tests/test_client_connections.py`.

**Cost.** None.

**Checked.** An independent check tried expired, future and malformed ids and a bad token, and each raised `Unresolvable` at once. A restart of the cluster did not. Two misuses remain: a store node among the URLs can raise it too, and an id of 600 characters never does.
