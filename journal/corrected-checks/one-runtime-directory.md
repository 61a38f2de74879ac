# Two harnesses follow the record of the runtime directory

Not yet reviewed by an independent check.

- `testing/promises/cluster.go` has `dev` form a cluster in one runtime directory, and then gives each node another. Nodes now refuse that while the old witnesses remain, so the harness removes them. That start counted as a reboot before, and still does.
- `testing/chaos/src/disks.rs` flips a byte in any file under a data directory. It now leaves out the new record, so that every flip still hits a replica's file.
