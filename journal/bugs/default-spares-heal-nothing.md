# The default spares could not heal a small store

**What you would see.** With `--coordinator-hosts`, if `init` happens to put stores on separate hosts, a lost host's replica may find no spare that it is allowed.

**What to do.** `status` says so. Add a host with only spares.

**Fixed in part.** It came with [the fix for spares](spare-gets-any-stores-data.md), which we kept since its bug gave one team another's data. **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** `init` had five hosts, three `--coordinator-hosts`, and a ledger of one shard. One of the ledger's hosts died, and none of sixteen spares got its replica.

**Cause.** A host with one store and no coordinator counted as that store's own, even if `init` had made it so by chance.

**Fix.** A store that the file puts beside another on any host has no hosts of its own.

**What remains.** A store that `init` happens to put beside no other, as with one node on each host, looks like one that an operator has kept apart. Its hosts' spares then heal no other store.
Only a setting in the cluster file could tell the two apart: with one node on each host, the file that an operator writes is one that `init` writes for some order of `--hosts`.
The test below and `a_host_stays_its_stores_own_when_its_first_node_is_removed` have the same stores on the same hosts, and demand opposite things of a spare on `d`.

| option | verdict |
|---|---|
| `init` notes that its hosts are shared | An operator who parts the stores starts from that file, and would keep the note and the leak. Existing files would lack it. |
| `init` puts two stores on one host on purpose | That gives up the separation for everybody who gave it a host for each node. |
| Use another store's spare as a last resort | That is the leak itself. |

**Tests.** `stores_that_share_a_host_share_all_their_spares` in `crates/model`, and [`default-spares-heal-nothing.py`](../../testing/defects/default-spares-heal-nothing.py). `stores_that_are_apart_by_chance_share_their_spares` is **expected to fail**.
