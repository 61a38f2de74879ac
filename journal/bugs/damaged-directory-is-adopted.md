# Another cluster's directory was taken if its identity was damaged

**How it showed.** An independent check damaged the `identity` in a replica's directory, and started a node of another cluster there. The node ran. It set the logs and tables aside,
and would have deleted them once it had caught up, though they may be their owner's last copy. If it had no group of that name it added its own, and the owner then refused to start.

**Cause.** Only that file said whose the directory was.

**Fix** (`crates/server/src/disk/label.rs`). Each start leaves an empty file in each replica's directory, whose name says the same. Where the identity is missing or damaged, the name counts in its place,
and a node that it does not name refuses to start and changes nothing.

**Test.** `directories::a_node_refuses_another_clusters_directory_whose_identity_is_lost`.

**Cost.** One more name in each directory. A node that has no room for it logs a warning, and tries again at its next start.
A directory that has lost both the identity and the name is still taken, but [its files are kept](unnamed-directory-is-deleted.md).

**Not done.** To refuse every directory that has logs and no identity would make an operator's job of each damaged identity, which a replica now repairs by itself.

**Checked.** All fifteen variants of the first case are now refused and left unchanged. An independent check read the fix against the procedures for recovery, and found nothing.
