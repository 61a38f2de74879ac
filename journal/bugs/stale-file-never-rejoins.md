# An emptied node with an old cluster file never rejoins

**Open.** [A check of the operator's commands](../runs/commands-in-sequence.md) found it.

**How it shows.** Every coordinator in a host's cluster file has since been removed. The host loses its disk. A node that had been a spare never learns of its replica, though its peers know where it is. With the latest layout it rejoins.

**Cause.** A node takes layouts only from coordinators that it knows of.

**Towards a fix.** Not tried. A peer's layout could be taken only with proof that the coordinators made it.

**Expected to fail:** `open::healing::an_emptied_node_rejoins_though_every_coordinator_in_its_file_has_been_removed`.
