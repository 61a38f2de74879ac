# Resolving an expired id never ended

**How it showed.** The Python page said to call `resolve` until it returns or raises `Aborted`. For an expired id it raised
`OutcomeUnknown` for ever, as it did for a malformed id or a revoked token.

**Cause.** The client gave a rejected question the same exception as one that had no answer yet.

**Fix.** A rejected question raises `Unresolvable`, with the status, and so does a commit under an expired id. The page and the
guide stop on it. It is still an `OutcomeUnknown` and no `Error`, because the transaction may have committed, and a handler of
failures must not take it for one. So a loop that was written for the old page must add that clause.

**Test.** `test_an_id_that_can_never_be_resolved_says_so` in `tests/test_client_connections.py`.

**Cost.** None.

**Checked.** An independent check tried expired, future and malformed ids and a bad token, and each raised `Unresolvable` at once. A restart of the cluster did not. It found two misuses. An id of 600 characters never raised it, which no longer reproduces with 600 or 6,000.

## A store node among the URLs

**How it showed.** Whenever the client began with that URL, `resolve` raised `Unresolvable` for a good id, and commits and reads were rejected.

**Cause.** The store node's 404 was taken for the cluster's last word.

**Fix.** After a 404 the client asks its other URLs, and reports it only if all have given one. That costs a round trip, until a coordinator has answered and is asked first. The other clients were not examined.

**Test.** `tests/test_client_addresses.py`.
