# The default spares could not heal a small store

With `--coordinator-hosts`, if `init` happened to put stores on separate hosts, a lost host's replica could find no spare that it was allowed.

**Fixed** for files that `init` writes now. To an earlier one, add `shared_hosts = "all"` on the coordinators, and restart them. It came with [the fix for spares](spare-gets-any-stores-data.md), which we kept since its bug gave one team another's data. **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** `init` had five hosts, three `--coordinator-hosts`, and a ledger of one shard. One of the ledger's hosts died, and none of sixteen spares got its replica.

**Cause.** A host with one store and no coordinator counted as that store's own, even if `init` had made it so by chance.

**Fix.** A store that the file puts beside another on any host has no hosts of its own.

**The second fix.** A store that `init` happened to put beside no other, as with one node on each host, still looked like one that an operator had kept apart.
Only a setting in the cluster file could tell the two apart: with one node on each host, the file that an operator writes is one that `init` writes for some order of `--hosts`.

| option | verdict |
|---|---|
| `init` notes that its hosts are shared | An operator who parts the stores starts from that file, and would keep the note and the leak. Existing files would lack it. |
| **The note is a hash of which hosts each store is on** | Chosen. Any edit of those voids it, so nobody keeps it by accident. An operator who takes `init`'s placing as a separation must delete the line. |
| `init` puts two stores on one host on purpose | That gives up the separation for everybody who gave it a host for each node. |
| Use another store's spare as a last resort | That is the leak itself. |

**The third fix.** A host's new address voided the note too, so a running cluster stopped healing. A hash that ignores the hosts' names was dropped: an operator who parts the stores before the first start may only rename hosts, and would keep the leak.
From cluster version 19 the catalog logs a note that it finds valid, with a hash of which nodes are together. It then holds while the file has that line and the same nodes are together. That costs one layout, and only in a cluster where the note matters.

**What remains.** A file that has no note, or whose addresses changed before the upgrade, is byte for byte one that an operator may have written to keep stores apart. `status` names the replica that has no spare, and `shared_hosts = "all"` mends it.

**Tests.** `stores_that_share_their_spares_still_do_at_other_addresses_until_they_are_rearranged`, `stores_that_share_a_host_share_all_their_spares` in `crates/model`, and [`default-spares-heal-nothing.py`](../../testing/defects/default-spares-heal-nothing.py). For the note: `stores_that_are_apart_by_chance_share_their_spares`, `stores_that_an_operator_has_parted_since_keep_their_hosts` and `every_default_spare_is_open_to_every_store`.
