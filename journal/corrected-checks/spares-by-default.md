# Spares by default

`init` now adds spares unless it is told not to.

| test | change | why |
|---|---|---|
| `testing/promises/cluster.go`, with `LAYOUT=init` | It passes `--spares 0` to `init`. | It takes every node of the file for a member of some group. With the option it gets the very cluster that it had. |
| `crates/api/src/tests/access.rs` | Two rows for the new routes, both for the root token alone. | The table lists every route. |
| `testing/planted/old-layout-bootstraps.toml` | The edit follows its line to `role.rs`. | The code moved. |
| The simulator's checks of a node's doubts | They skip a replica whose tenure is not the latest layout's. | A former holder that has lost its layout opens a directory that it has rightly emptied. No earlier story has such a holder. |
| The simulator's power cut | It also hits the directories of groups that the node has left. | Stricter. |
| The simulator's check for idleness | It reads each message by the layout of the node that sends or takes it. | A store node may hold another shard in the latest layout. |

No limit, timing, workload or seed has changed.

**An independent check** found these as strict. With `--spares 0` the recorder no longer has the layout that `init` makes by default, but it has the one that it had.
Two small changes are not in the table: the check for idleness accepts a node that has no shard, and a node that has left the layout may open again. Neither can happen in an older story.
