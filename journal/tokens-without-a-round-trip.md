# Tokens without a round trip

**Problem.** Tokens live in the catalog so that they can be revoked. But a check must cost nothing at
80,000 checkouts a second, `bootstrap` and `vouch` must work before there is a catalog, and `status`
speaks to store nodes, which belong to teams that must not learn the operator's token.

**Options for checking.**

1. Ask the catalog on a miss. A new token works at once, but every guess by a stranger makes work for
   the catalog, and holds the stranger's request in memory meanwhile.
2. Signed tokens that expire. Nothing to look up, but revocation needs a list anyway, and clocks
   would decide who gets in.
3. Each coordinator polls, and *creating* a token waits for one second. A copy that was asked for in
   the last second then has every token that anyone holds, so its "unknown" is true. An older copy
   says 503 instead.

**Chosen: 3.** The rare operation pays. A request costs a hash and a map lookup, once for each batch.

**When the catalog is out of reach,** trusting the copy for ever would let a revoked token write through
a cut-off coordinator, which can still pass commits on. Refusing everything would break the promise
that an outcome can be had whenever its decision group is up. So after ten seconds the copy is good
only for an application's own ids and for status.

**Store nodes.** The first plan was one administration token whose hash is in the cluster file. Reading
`status` showed the flaw: it would hand that token to all 150 store nodes. A client certificate for
operators fixes that, but is a second kind of credential for every tool. Instead the client derives a
pass for each store node, HMAC(token, name), and the cluster file lists the passes' hashes. For the
same reason the token that Prometheus shows to every node opens `/metrics` alone: status names keys.

The times here are chosen, not measured.
