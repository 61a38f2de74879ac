# Sales with SQL, and the resolver, forgot the coordinators that their client had learnt

**Found by** an independent check of the clients, in 0.4.

**How it showed.** The given coordinators were removed while a client was in use. Its plain commits went on, but its first sale with SQL was `Unavailable` for good, and a resolver ended nothing.

**Cause.** Those calls go through a copy of the client that is bound to one cluster, and the copy began with only the given addresses.

**Fix.** In Python, Go and Java it begins with what its parent has learnt of that cluster. Python's copy learns nothing while it lies unused, so it catches up with its parent at each use.

**Tests.** `test_a_first_sale_may_come_after_the_given_coordinator_has_gone` in `sdk/conformance/test_postgres.py`, and `test_a_bound_client_that_lay_unused_learns_from_its_parent` in `tests/test_resolver.py`.

**Cost.** None.
