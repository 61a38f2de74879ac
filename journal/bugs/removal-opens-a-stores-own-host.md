# Removing a node opened its store's own host

**Fixed.** It remained of [the fix for spares](spare-gets-any-stores-data.md). **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** `host remove seats-0a` moved the replica to a spare on the same host. Healing then gave the ledger to another there.

**Cause.** Removed nodes did not count towards a host's owner.

**Fix.** The cluster file alone says whose a host is.

**Cost.** That host's spares heal no other store.

**Tests.** `a_host_stays_its_stores_own_when_its_first_node_is_removed` in `crates/model`, and [`removal-opens-a-stores-own-host.py`](../../testing/defects/removal-opens-a-stores-own-host.py).
