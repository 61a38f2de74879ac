# Chaos leaves the record of the runtime directory alone

Not yet reviewed by an independent check.

`testing/chaos/src/disks.rs` flips a byte in any file under a data directory. It now leaves out the new record, so that every flip still hits a replica's file.
