# A node that was away never got the layout

**Fixed**, apart from [what remains of its twin](stale-file-never-rejoins.md). **Found by** an independent check of healing and growth.

**How it showed.** A store node that was down while every coordinator that it knew was replaced refused the new ones. It voted but could not lead, and `status` called it sound.

**Cause.** A node took layouts only from a coordinator of its own layout.

**Fix** (`crates/node/src/layout_news/second_hand.rs`). A store node that strangers have called for two seconds, while no known coordinator has told it a version, asks the other store nodes.
It takes a layout once the very same has come from a node of every store, and from two at least. `status` names any node that lacks the latest layout. No message is new, and an earlier build just does not answer.

| option | verdict |
|---|---|
| Believe a member of its own shard | That could name itself a coordinator, and read whatever store the node is given later. A spare has no such peer, either. |
| Let the cluster file's coordinators count beside the kept layout's | It needs an operator, who might as well copy the layout. |
| Coordinators sign each layout | Each node would need the whole chain of them, and a cluster without TLS has no keys. |

**Cost.** Whoever has taken over a node of every store can now give a false layout to a store node that hears no coordinator.

**Tests.** `open::healing::an_emptied_node_rejoins_though_every_coordinator_in_its_file_has_been_removed`, and [`absent-node-never-gets-the-layout.py`](../../testing/defects/absent-node-never-gets-the-layout.py).
