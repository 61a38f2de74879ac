# On a slow link, `status` left out added stores

**Found by** an independent check of the operator's tools.

**How it showed.** With a round trip of 0.6 s and a long `--timeout-ms`, `status` exited with 0 while an added store was down, and called the restart of its second replica safe.

**Cause.** Every command gave the layout one second, and then went by the cluster file without a word. Each node's answer named a later layout, and nobody looked.

**Fix.** `status`, `vouch`, `losses` and `home` share one survey. It gives the layout as long as the nodes, and fetches it again from any coordinator that turns out to have a later one. If a node is still ahead:

| command | does |
|---|---|
| `status` | Says so. If that node is a coordinator, it exits with 3, or with 5 for a restart. Otherwise the catalog either has no leader, which has the same effect, or has the command's layout. So a store node that lies cannot make it fail. |
| `losses` | Lists what it knows of, and fails. |
| `vouch` | Leaves that node's groups alone, since it would judge the risk by the wrong members, and fails. The coordinators' groups are never held up, so a second run follows once those have caught up. |

`read`, `drain`, `digest` and `old-disks` give the layout five seconds, and say when they go by the file. `vouch` has `--timeout-ms`, since its two seconds made every node of a distant cluster count as away.

Taking the layout from the store node that has it was dropped: a false one would have the command send the root token to any address.

**Tests.** `old_files` in `crates/cli`, and [the script](../../testing/defects/distant-status-misses-added-stores.py).

**Cost.** While no coordinator runs, a shard can no longer be vouched for in a cluster whose layout has ever changed. It could not serve then anyway.
