# Chaos leaves the record of the runtime directory alone

`testing/chaos/src/disks.rs` flips a byte in any file under a data directory. It now leaves out the new record, so that every flip still hits a replica's file.

**An independent check** found the flips as strict, but the change did more than this page said. The same list of files serves for copying a disk, so old disks
came back without the record, which no real snapshot does. Copies are whole again, and only the flips leave the record out.
A second independent check read that change, and agrees.
