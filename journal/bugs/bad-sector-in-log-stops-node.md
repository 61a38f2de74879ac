# A bad sector in the log ended the node at every start

**Cause.** Only `EIO` counted as damage. The log is read with `O_DIRECT`, for which Linux reports a bad sector as `ENODATA`, and a failed integrity check as `EILSEQ`.

**Fix.** Those count too, and so do `EBADMSG` and `EUCLEAN`, which are a file system's own bad checksum and bad structure. They also count when a file is opened.
The replica is then rebuilt from the others. Any other error still ends the node.

**Tests.** One in `crates/server/src/disk/file.rs` has the errors of both kinds. `a_failed_sync_ends_the_node_and_is_not_tried_again` in `crates/cli/tests/cluster/directories.rs` injects one into a real node.

**Cost.** None.

**Who tried to break it.** An independent check read it, and found nothing.
