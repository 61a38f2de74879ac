# A machine that had moved was emptied under its old address

**Found by** an independent check of the operator's tools.

**How it showed.** A machine was given another address, as the manual says. `host remove OLD` then listed no node and exited with 0, while the live machine was emptied for good.
After `host add NEW`, healing put a second replica of a shard on it.

**Cause.** Each process goes by the cluster file that it started with. The command read the name by its new file, and the catalog's leader by its old one.

**Fix.**

- `host remove` resolves the name once, prints the nodes, and sends their names. It refuses a name under which it has no node, and one on which its file and the cluster disagree, as when the operator's own file is the old one.
- Every node's hello already says where it listens. Coordinators now use that for placing replicas, for `/v1/status`, and to refuse a removal by a host's name that could mean other nodes.
- `host add NEW` sent the moved spares again, and took the leader's refusal to mean that another copy of the file had given out their names. It now leaves them out. This was found by reading.
- A store node may lie. So its word can make a host its store's own, and never opens one to another store.

| dropped | why |
|---|---|
| Logging the new address in the layout | The cluster file overrides that, and a store node's word would reach every dialler. A coordinator has either heard the hello, or has restarted with the new file. |
| A new kind of change with the nodes' numbers | It would need the upgrade to be finished, and a dead host must be removed before that. A list in the old field is refused by a leader of release 0.4. While a coordinator has that build, the command checks its file, and sends the host's name. |
| One removal for each node | A refusal half way would leave the host half removed. |
| Counting a moved node as on both hosts | Nothing could be healed onto a new machine at the old address. |

**Tests.** `a_machine_that_has_moved_is_removed_by_its_new_address_and_never_by_its_old` in `crates/cli`, three about moved nodes in `crates/model/tests/changes.rs`, and [the script](../../testing/defects/moved-host-keeps-its-old-address.py).

**Cost.** `host remove` asks for the status first, which takes half a second while a node is silent. A hello names no zone, so a machine that changes its zone needs the coordinators restarted.
