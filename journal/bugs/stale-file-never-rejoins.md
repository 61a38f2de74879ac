# An emptied node with an old cluster file never rejoined

**What you would see.** A node that knows only removed coordinators stays out if it is a coordinator itself, has missed an upgrade, or knows no living node of some store.

**What to do.** `status` names it. Give it a coordinator's `layout` file.

**Fixed in part.** [A check of the operator's commands](../runs/commands-in-sequence.md) found it.

**How it showed.** Every coordinator in a host's cluster file had since been removed. The host lost its disk. A node that had been a spare never learned of its replica, though its peers knew where it was.

**Cause.** A node took layouts only from coordinators that it knew of.

**Fix.** It [takes the layout on which nodes of every store agree](absent-node-never-gets-the-layout.md).

**What remains.** It stays out if it reaches none of the nodes that it knows for some store, or if an upgrade has been finished that it has no note of, since a store node's word raises no cluster version.
A coordinator takes no layout from store nodes at all. `status` names such a node, and says what to copy.

**Why it asks every store.** In the test that fails, only nodes of seats answer it. It would see the same if seats' team had taken those over and cut it off from the rest.
A layout of theirs could name their own coordinators, which would then read any store that the node holds or is given. So it stays out, until coordinators sign their layouts.

**Tests.** `open::healing::an_emptied_node_rejoins_though_every_coordinator_in_its_file_has_been_removed`. The one after it is **expected to fail**.
